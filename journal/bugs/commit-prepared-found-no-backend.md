# `COMMIT PREPARED` found no backend

**Found by:** a model testing the pool (`hang-commit-prepared-finds-no-backend`), and again by one that asked why that case had come to pass: the budget had merely
grown past its 20 waiters.

**How it showed:** with more clients than backends waiting for a prepared transaction's row, its `COMMIT PREPARED` got 53300, and the node stayed stuck.

**Cause:** the command queued with the very statements that waited for it.

**Fix:** it and `ROLLBACK PREPARED` have a queue of their own, and the pool keeps a spare place for a queue that has no backend. A node with under six backends has none.

**Test:** `TestFullPoolStillFinishesPreparedTransactions`.
