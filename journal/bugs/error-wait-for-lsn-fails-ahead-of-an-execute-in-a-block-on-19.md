# WAIT FOR LSN failed ahead of an EXECUTE

Case: error-wait-for-lsn-fails-ahead-of-an-execute-in-a-block-on-19

Found by a model testing transactions and PostgreSQL 19.

**How it showed.** In a block, `WAIT FOR LSN ..; EXECUTE q` got 55000, since the backend held locks.

**Cause.** The node parsed `q` ahead of the query. It knew that `LOCK` and `SET TRANSACTION` must come first, but not `WAIT`.

**Fix.** `WAIT` counts as they do, so the `PREPARE` goes into the text, behind it.

**Test.** The case, which needs PostgreSQL 19. CI has none, and there it says that it is skipped.
