# A refused BEGIN or SAVEPOINT wedged drivers

Cases: `hang-laravel-worker-never-begins-again-after-a-drain`, `hang-pinned-psycopg-client-is-wedged-by-a-refused-begin`, `hang-cancelled-savepoint-wedges-a-psycopg-connection`. Found by a model testing real clients, and by one following leads.

**How it showed.** After a drain a Laravel worker never began a transaction again. After a pause or a cancel, a psycopg connection stayed failed for good.

**Cause.** A server never refuses these and goes on. psycopg has then counted the block and PDO has not, so either status wedges one of them.

**Fix.** A session that is ending answers a `BEGIN` with FATAL and the close. In a pause the node answers a pinned client's `BEGIN`, and lets its `ROLLBACK` through in either protocol. A cancelled `SAVEPOINT` of psycopg's ends the session, as any other refusal of it does.

**Cost.** Behind a balancer, such a `BEGIN` waits about two seconds for the close.

**Not taken.** Deferring a `SAVEPOINT` with its `BEGIN`. Its `ROLLBACK TO` would need the backend that could not be had.

**Test.** `TestRequestThatIsCancelledInAPauseLeavesItsSessionUsable` in test/sessions, and the cases.
