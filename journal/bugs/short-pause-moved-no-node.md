# A short pause did not move a node that had asked for one

Case: `tool-pause-and-resume-do-not-move-a-node-that-asks-for-a-pause`. Found by a model testing the operator's tools.

**How it showed.** `PAUSE` and `RESUME` succeeded, and the node stayed down.

**Cause.** Only a dial that begins in the pause may move, and dials in an outage are paced.

**Fix.** On such a node, `RESUME` waits for that dial.

**Cost.** Up to a second, and the dial's own time.

**Test.** The case, in test/known/fixed.
