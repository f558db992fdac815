# A MERGE without an INSERT waited for the standby

Case: `hang-merge-that-cannot-insert-waits-for-an-absent-standby`. Found by a model testing the fixes for sessions.

**How it showed.** With the standby away, a `MERGE` that only updates or deletes hung if it found no row.

**Cause.** The fix for a `MERGE` that skips its insert took each `MERGE 0` for a skip.

**Fix.** It is one only if the text has the word `insert`, or is not at hand, as for an `EXECUTE`.

**Cost.** None: it only removes barriers.

**Test.** A row of `TestNoSuccessLeavesBeforeItsCommitIsDurable` in test/sessions, which failed without the fix.
