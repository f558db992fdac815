# A cancelled upsert ran again with a later time

Case: loss-cancelled-upsert-runs-again-with-a-later-time-and-beats-a-newer-one

Found by a model testing the core's blocked rows.

**How it showed.** An operator cancelled a guarded upsert that waited for a lock, on a table with a trigger. It succeeded all the same, and overwrote a newer write. So did one that returned over 64 KB.

**Cause.** A patient flush took 57014 for a cancel only if the row ran no code. After that and any unknown error the row went to its session with its hold set to zero.

**Fix.** Each 57014 goes to the client, and the hold is never reset.

**Test.** test/known/fixed/loss-cancelled-upsert-runs-again-with-a-later-time-and-beats-a-newer-one.py.
