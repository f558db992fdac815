# A cancel behind HAProxy ended the application

Cases: `crash-postgres-js-cancel-behind-haproxy`, found by a model testing drivers, and `crash-cancel-after-ssl-request-is-reset-behind-haproxy`, by one that tested the first fix.

**How it showed.** Through the shipped HAProxy files, each `query.cancel()` of postgres.js 3 ended its Node process with an ECONNRESET that the application cannot catch.

**Cause.** The firewall rule turns every close into a reset, also that of a cancel request's connection.

**Fix.** The firewall knows a cancel request by its packet, and lets that connection's close through. It forgets the client's port after a minute, or when a new connection uses it.

**Tried first.** HAProxy marked a connection by its first eight bytes, but behind an SSLRequest those are the same as any client's.

**Cost.** Three more firewall rules for each incoming packet; this was not timed. A cancel request inside TLS cannot be seen, and has [a fix of its own](encrypted-cancel-behind-haproxy-was-reset.md).

**Test.** `TestRefusalsAndCancelsStillArrive` in test/packaging, which failed with the earlier files.
