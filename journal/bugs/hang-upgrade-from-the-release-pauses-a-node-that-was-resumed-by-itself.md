# An upgrade from 0.4.0 paused a node that had been resumed

Case: `hang-upgrade-from-the-release-pauses-a-node-that-was-resumed-by-itself`. Found by a model testing the upgrade from the last release.

**How it showed.** After `PAUSE ALL NODES` and a plain `RESUME`, the new process obeyed the old order.

**Cause.** 0.4.0 does not hand over which order it has heard, and one that it has not heard must hold.

**Fix.** Ahead of the handover, the new process looks for the advisory lock by which the older ones show that they have obeyed it.

**Test.** The case, which needs that program.
