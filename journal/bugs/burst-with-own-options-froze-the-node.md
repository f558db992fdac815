# A burst of clients with their own options froze the node

Case: `hang-burst-of-clients-with-own-options-freezes-the-node`. Found by a model testing under stress.

**How it showed.** 10,000 clients with a startup option each sent one `SELECT`. Other databases, logins and `/readyz` waited for many seconds.

**Cause.** Each dispatch planned for every waiting queue, under the pool's lock.

**Fix.** A dispatch plans for a window: the oldest queues of each class, those that hold a lease, and 32 others that change at each sweep. A login without a lease goes before one that has some.

**Test.** `TestDispatchPlansForFewOfManyQueuesAndMissesNone` and `TestLoginWithoutALeaseGoesBeforeAnothersCrowd` in internal/upstream/pool. The case measures time, so it is not in the suite.

**Tried.** The window alone freed logins, merged inserts and `/readyz` (0.1 s), but the other database's `SELECT` waited 25 s: the crowd took its idle backend, and it queued behind them all.
