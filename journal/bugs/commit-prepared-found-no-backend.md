# `COMMIT PREPARED` found no backend

**Found by:** a model testing the pool (`hang-commit-prepared-finds-no-backend`), and again by one that asked why that case had come to pass: the budget had merely
grown past its 20 waiters.

**How it showed:** with more clients than backends waiting for a prepared transaction's row, its `COMMIT PREPARED` got 53300, and the node stayed stuck.

**Cause:** the command queued with the very statements that waited for it.

**Fix:** it and `ROLLBACK PREPARED` have a queue of their own, and on a server that allows prepared transactions a place of their own in the budget.
They may go one past `max-role-backends` and `max-database-backends`. A node with under six backends has no such place.

**Tried first:** the spare place that any queue without a backend may take. Waiting inserts, or another role, took it first
(`hang-commit-prepared-stuck-when-an-insert-also-waits`, found by a model testing that fix).

**Cost:** one backend less for other statements, if `max_prepared_transactions` is above 0.

**Test:** `TestFullPoolStillFinishesPreparedTransactions` and `TestPreparedTransactionEndsWhoeverWaitsForIt`.
