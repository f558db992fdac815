# A drained process's row appeared during a pause

Case: `wrong-row-of-a-drained-process-appears-in-a-pause`. Found by a model following leads.

**How it showed.** `drain-timeout` cut an older process whose commit waited for a standby. The row became visible after `PAUSE` had returned.

**Cause.** Such a backend does not notice a closed link, and no process knew of it any more.

**Fix.** An older process has the server end its clients' work before it leaves.

**Cost.** As after `pause-timeout`, that row becomes visible before the standby has it.

**Test.** The case, in test/known/fixed.
