# Encryption by default

A cluster from `cluster init` sent its bearer token, which can run code, in clear text. Control and Raft connections name the jars that workers load,
so they need TLS as well. The open question was the frames between workers, where TLS took two to three times the CPU time ([transport](transport.md)),
and the network already takes most of a two-core machine.

| Option | Outcome |
|---|---|
| Plain frames after the handshake | The first guess, since frames carry no code. But the handshake authenticates only the start of a connection, and payloads are decoded into native memory without bounds checks. So we cannot promise that someone who alters a frame cannot run code. Kept as `--plain-frames` |
| A keyed checksum per frame | Not built: our own record protocol, which still reads every byte |
| Validation in every decoder | Not built. With it, plain frames could be the default, although altered values would still change results |
| TLS on every connection | Chosen |

The cost for a whole job on separate machines was not measured. Existing cluster files keep their setting, because all processes and clients must change together.
