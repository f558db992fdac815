# A cancelled upsert ran again with a later time

Case: loss-cancelled-upsert-runs-again-with-a-later-time-and-beats-a-newer-one

Found by a model testing the core's blocked rows.

**How it showed.** An operator cancelled a guarded upsert that waited for a lock, on a table with a trigger. It succeeded all the same, and overwrote a newer write. So did one that returned over 64 KB.

**Cause.** A patient flush took 57014 for a cancel only if the row ran no code. After that and any unknown error the row went to its session with its hold set to zero.

**Fix.** Each 57014 goes to the client, and the hold is never reset.
That left a wait of less than `max-hold`: the rivals that have queued behind the row keep their times, and its session does not know of them.
So a row with its time of arrival no longer leaves a patient flush. It gets each error that is surely its own: a constraint's, a value's or a raised one. After any other it gets 40001.

**Cost.** A bad row that has waited for a lock gets 40001 in place of its own error if it draws from a sequence. Its retry gets that error. A good one that returns over 64 KB gets 40001 too, which is a known issue.

**Test.** test/known/fixed/loss-cancelled-upsert-runs-again-with-a-later-time-and-beats-a-newer-one.py, and `TestRowThatFailsAfterItsWaitIsNotStoredLate`.
