# A node without `max-backends` left no room for one that has it

Case: `hang-node-without-max-backends-starves-one-that-has-it`. Found by a model that tested a neighbouring fix.

**How it showed.** The first took nearly all connections. When the other got busy, its statements got 53300.

**Cause.** A node with the setting showed no claim, and counted as direct clients.

**Fix.** It shows its limit, and the others leave it that many, up to an equal share. A node of 0.1.0 shows nothing, for which the changelog has an upgrade step.

**Cost.** The others' shares are smaller while it is quiet.

**Test.** `TestNodeLeavesRoomForOneWithMaxBackends` in test/access, which failed without the fix.
