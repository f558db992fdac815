# pgbench hung in a Parse behind its BEGIN

**Found by:** a model measuring transactions. 0.1.0 did not have it.

**How it showed:** `pgbench -M prepared` with 200 clients, 8 threads and 24 backends did not end.

**Cause:** pgbench runs statements without blocking, but blocks a whole thread to prepare one. The proxy answered `BEGIN` itself, so the wait
for a backend moved to the Parse that followed. The backends were held by open transactions of the blocked threads' other connections.

**Fix:** A `BEGIN` that was prepared in an earlier request goes to the server, so its client waits there.

**Cost:** One more round trip to the server in such a transaction.

**Wrong guess:** That a spare place for a lone Parse would do. This Parse is inside a transaction, which would keep the place.

**Test:** `TestParseBehindAPreparedBeginWaitsForNoBackend`.
