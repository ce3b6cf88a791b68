# Processes of different versions

A worker of another version joined and computed. A coordinator of another version would skip the commands that it does not know, and diverge.

| Option | Outcome |
|---|---|
| A new magic number in the handshake | Rejected: a 0.1.0 process could not name the other version, and the leader would not learn the worker's id |
| The version in the registration and its answer | Chosen. A 0.1.0 worker logs the refusal's text. A 0.1.0 leader checks nothing, but admits no worker that withholds the storage nonce |
| A coordinator's version from the status poll | Only for display: a vote could precede the first poll |
| A version prefix on each Raft request | Chosen. Its first byte is an invalid Protobuf tag, so 0.1.0 refuses it too |

A refused worker keeps retrying, so the order of an upgrade does not matter. Two builds with the same version string are not told apart.
