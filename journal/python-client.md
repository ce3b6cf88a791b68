# TLS in the Python client

The Java client derives the server's whole certificate from the secret. Its signature's nonce comes from the JDK's `SHA1PRNG`.

| Option | Result |
|---|---|
| Require the file from `lorvik cluster certificate` | A second file to distribute, and a JDK to create it |
| Derive the same certificate | Needs a copy of the JDK's generator and signer |
| Derive only the public key, fetch the certificate without sending a request, and trust it if it has that key | Chosen. It costs one more handshake per client. Later handshakes prove that the server has the private key |

The client is not generated from `openapi.yaml`, because most of it is failover, credentials and progress, which that file does not describe.
