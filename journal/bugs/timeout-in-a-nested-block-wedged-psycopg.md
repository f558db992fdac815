# A timeout in a nested block wedged psycopg

Case: `hang-timeout-in-a-nested-block-wedges-psycopg`. Found by a model testing [deferred savepoints](timeout-ended-a-session.md). No release has it.

**How it showed.** A statement in an inner block timed out in the node, and the application went on in the outer one. Its next inner block raised OutOfOrderTransactionNesting, and the connection could never be used again.

**Cause.** A driver that has prepared anything sends `DEALLOCATE ALL` behind its `ROLLBACK TO`, and ignores any error. That waited for a backend too, and failed the outer block. The next `SAVEPOINT` then got 25P02.

**Fix.** The node answers that command in a block that has no backend. A pinned client's savepoint in a pause used to end its session. While its block is empty, such commands now pass the pause.

**Cost.** That command then takes no snapshot, and the next statement does. So it is answered only behind a `ROLLBACK TO` (`wrong-deallocate-all-behind-begin-takes-no-snapshot`).

**Test.** The case, with and without prepared statements, a pin and a pipeline.
