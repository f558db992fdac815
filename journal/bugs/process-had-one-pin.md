# An upgrade left a process one pin

Case: `wrong-upgrade-leaves-a-process-one-pin`. Found by a model testing the operator's tools.

**How it showed.** A temporary table got 53300, with one pin on the whole node.

**Cause.** The cap followed from the process's share, which a waiting pin did not raise.

**Fix.** A process claims at least the size that has room for its pins and those that wait, while that leaves 4 to another.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
