# A server with an RSA-PSS key is refused

Case: `tool-server-with-an-rsa-pss-key-is-refused`, which is open. Found by a model comparing the node with libpq.

**How it shows.** libpq connects, and the node's handshake fails.

**Cause.** Such a key may only sign by the schemes `rsa_pss_pss_*`. Go's TLS does not offer those, and its X.509 does not read the key.

**Tried,** against OpenSSL's test server with such a key:

| Attempt | Outcome |
|---|---|
| Go's TLS at 1.2 and at 1.3, with every cipher suite and no verification | The server finds no common scheme |
| uTLS 1.8.2, a fork that lets a client offer those schemes | The server goes on, and the client fails: "unsupported type of public key" |

Going on without TLS under `sslmode=prefer` was not tried, since libpq would have encrypted that connection.
Left to try are a fork of both Go's TLS and its X.509, whose security fixes we would have to follow, or OpenSSL by cgo, which ends the static binary.
