# PAUSE failed for a direct client's open transaction

Case: `wrong-pause-fails-for-a-strangers-open-transaction`. Found by a model testing pauses.

**How it showed.** It gave 55000 beside a healthy standby.

**Cause.** The node's role could not see what that session waited for. An earlier fix had caused it.

**Fix.** A barrier that passes shows that no earlier commit still waits.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
