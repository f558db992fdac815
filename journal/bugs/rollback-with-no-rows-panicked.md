# A rollback with no rows left panicked

No case. A model that read the code named it as a lead, and a unit test showed it.

**How it showed.** If the guards had turned every row of a flush away and a later step failed, the flush panicked, and its clients got 08007 for rows that were never sent.

**Cause.** The diagnosis blamed the first row, without asking whether there was one.

**Fix.** Such a rollback is no row's fault.

**Cost.** None.

**Test.** `TestRollbackWithNoRowsLeftBlamesNone` in internal/merge/flush.
