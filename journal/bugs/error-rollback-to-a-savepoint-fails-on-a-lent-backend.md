# A rollback to a savepoint failed on a lent backend

Case: error-rollback-to-a-savepoint-fails-on-a-lent-backend

**Found by** a model testing clients and connectors.

**How it showed.** A prepared `ROLLBACK TO` got 25P02, and asyncpg dropped its connection.

**Cause.** A Flush sent the node's confirmation into a failed block.

**Fix.** [No backend is lent to a transaction](../lent-backends.md#only-single-statements).

**Test.** [The case](../../test/known/fixed/error-rollback-to-a-savepoint-fails-on-a-lent-backend.py), and `test/sessions/lent_test.go`.
