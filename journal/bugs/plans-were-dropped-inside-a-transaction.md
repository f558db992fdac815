# Plans were dropped inside a client's transaction

Cases: `wrong-chained-transaction-takes-its-snapshot-ahead-of-its-lock`, `wrong-command-behind-a-commit-in-a-pipeline-is-refused`, `wrong-dropping-plans-lets-a-migration-in-before-the-bind`. Found by a model testing what passes through, and by one testing the cluster under faults.

**How it showed.** A transaction missed a row that was committed ahead of its `LOCK`. `CREATE INDEX CONCURRENTLY` behind a `COMMIT` got 25001. A migration came between a Parse and its Bind.

**Cause.** The node sent `DISCARD PLANS` ahead of the first statement that could meet another client's plan. That takes the snapshot, counts as a pipeline's first statement, or with a Sync of its own frees locks. Each had a rule, with gaps.

**Fix.** Others' plans are dropped ahead of every lease, and never later. What is left is the client's own, as directly, so the rules are gone.
Nor does the lending of statements, or the survey ahead of `lastval()`, end a transaction in which a client's Parse holds a table.

**Cost.** A lease that runs no function drops them too. A trial of this lost 8% on a mix of prepared reads and transactions with a trigger.

**Test.** `TestHiddenStatementsTakeNoSnapshotAndKeepNoLock` and `TestHiddenStatementsFreeNoLock` in test/sessions, and the second case.
