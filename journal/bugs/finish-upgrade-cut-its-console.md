# FINISH UPGRADE cut its own console

Case: `tool-finish-upgrade-fails-in-the-console-that-upgraded`. Found by a model testing the operator's tools.

**How it showed.** It mostly failed with 57014 or a lost connection.

**Cause.** The process ended before the reply was written.

**Fix.** An older process waits for the replies to commands under way.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
