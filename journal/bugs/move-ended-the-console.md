# A move to another cluster ended the console at RESUME

Case: `wrong-move-to-another-cluster-ends-the-console-at-resume`. Found by a model testing the operator's tools.

**How it showed.** `RESUME` got 28P01, and the node stayed paused.

**Cause.** A console has only SCRAM keys, which do not fit the same password under another salt.

**Fix.** The cluster that the node has left in the present pause still vouches for a console that it had accepted in that pause. At first 15 minutes were enough, and a model testing that found `leak-revoked-console-works-again-after-a-move`.

**Cost.** Until `RESUME`, the new cluster cannot end such a console. `admin-users` and the host rules still can.

**Test.** The case, in test/known/fixed.
