# A reader outlived its standby's crash

Case: `wrong-reader-sees-time-run-backwards-after-its-standby-crashes`. Found by a model testing the operator's tools.

**How it showed.** One connection counted a row, and then none.

**Cause.** A server keeps its start time when one process crashes.

**Fix.** A standby's run also goes by the ID of the process that replays.

**Cost.** One look at the lock table for each new backend there.

**Test.** The case, in test/known/fixed.
