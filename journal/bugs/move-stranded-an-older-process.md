# A move stranded an older process's clients

Case: `hang-move-strands-the-clients-of-an-older-process`. Found by a model testing the operator's tools.

**How it showed.** They got 57P03 for good, while `/readyz` succeeded.

**Cause.** Each process had to meet the new cluster itself before the pause ended.

**Fix.** The older ones follow the newest. See [one-leader](../one-leader.md).

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
