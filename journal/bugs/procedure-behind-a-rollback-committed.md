# A procedure behind a ROLLBACK could commit

Case: `wrong-procedure-behind-a-rollback-commits`. Found by a model following leads.

**How it showed.** In a failed transaction, `ROLLBACK; CALL p()` stored what `p` committed. Directly it gets 2D000.

**Cause.** The node sent the `ROLLBACK` alone, to drop plans or lend statements behind it. The rest was one statement, which has no implicit block.

**Fix.** Plans no longer need that split. Where statements or sequences' values do, a `SHOW` goes ahead of a lone rest, and its answer is dropped.

**Cost.** None.

**Test.** `TestProcedureBehindARollbackCannotCommit` in test/sessions.
