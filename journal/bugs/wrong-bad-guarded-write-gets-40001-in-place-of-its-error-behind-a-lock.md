# A bad write got 40001 in place of its error

Case: wrong-bad-guarded-write-gets-40001-in-place-of-its-error-behind-a-lock

Found by a model testing the fixes to lending and to blocked rows.

**How it showed.** After a wait for a lock, 40001 stood for a unit's 23514, a deferred key's 23503, a policy's 42501 and a trigger's 22P02.

**Cause.** A fix caused it: that for [a cancelled upsert](loss-cancelled-upsert-runs-again-with-a-later-time-and-beats-a-newer-one.md) answers 40001 for each error of a patient flush that is not known to be the row's own.

**Fix.** Those count as the row's own too. In a unit the error comes without the tags of the statements ahead of it, as a timeout's does. A row that may have drawn from a sequence still gets 40001 first, since its `currval()` would be wrong.

**Test.** The case, and `TestRowThatFailsAfterItsWaitIsNotStoredLate`.
