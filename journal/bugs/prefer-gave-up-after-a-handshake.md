# `sslmode=prefer` gave up after a failed handshake

Case: `wrong-prefer-does-not-fall-back-from-a-failed-handshake`. Found by a model testing logins.

**How it showed.** A server's certificate was signed with SHA-224. The node stayed unready, where libpq under `prefer` goes on without TLS if the handshake fails.

**Cause.** `tryRoutes` tried again without TLS only after a rejection by `pg_hba.conf`.

**Fix.** It also does so if the two sides find no agreement. A handshake that is merely cut off or times out is tried again with TLS: libpq would go on without, but a backend lives long and serves many clients.

**Cost.** Each login to such a server makes a handshake first; this was not timed. Its traffic is not encrypted, which `prefer` allows.

**Undone** by [tls-was-weaker-than-libpqs.md](tls-was-weaker-than-libpqs.md): libpq's handshake succeeds where Go's fails.
