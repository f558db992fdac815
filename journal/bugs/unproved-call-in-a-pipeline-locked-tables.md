# An unproved call in a pipeline locked other tables

Case: `hang-unproved-call-in-a-pipeline-locks-the-tables-of-prepared-statements`. Found by a model that fixed the same for transaction blocks.

**How it showed.** Until its Sync, the pipeline held weak locks on the tables of all its client's prepared statements, so a migration waited.

**Cause.** Unproved code may execute any of them, so all are lent first. A pipeline has no savepoints. Each was tried in a block that catches errors, and then parsed outside it.

**Fix.** The block prepares it under its own name. That outlasts the block's rollback, and the locks do not. The client's own use parses it again.

A generated test then found the same behind a pipelined `COMMIT`, chained or not, where statements were lent with neither savepoint nor trial.

**Cost.** Unproved code that lists statements in that pipeline sees such a one as made by `PREPARE`. A query that names the view still gets the true texts, and so the locks.

**Still open.** `wrong-function-cannot-execute-a-statement-whose-table-is-locked`. No backend takes a statement without its locks, and waiting for them is the bug that stalled every owner behind any migration.
