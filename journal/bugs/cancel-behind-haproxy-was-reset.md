# A cancel behind HAProxy ended the application

Case: `crash-postgres-js-cancel-behind-haproxy`. Found by a model testing drivers.

**How it showed.** Through the shipped HAProxy files, each `query.cancel()` of postgres.js 3 ended its Node process with an ECONNRESET that the application cannot catch.

**Cause.** The firewall rule turns every close into a reset, also that of a cancel request's connection.

**Fix.** HAProxy knows a cancel request by its first eight bytes, and gives that connection DSCP 3, whose close the rule lets through. Either new file with the
other's old version behaves as before. A firewall mark would need a privilege that HAProxy may have dropped, and counting bytes would need connection tracking.

**Cost.** HAProxy picks a node only once a client has sent eight bytes. It cannot see a cancel request inside TLS, where the reset still follows TLS's own close; that was not run.

**Open.** `crash-cancel-after-ssl-request-is-reset-behind-haproxy`, found by a model that tested this fix: behind an SSLRequest, the first eight bytes are those of any client.
Marking all such connections would let lib/pq store a row twice again. No fix was tried.

**Test.** `TestRefusalsAndCancelsStillArrive` in test/packaging, which had accepted the reset.
