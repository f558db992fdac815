# A busy node never caught up after a stop of one second

Case: `hang-busy-node-never-recovers-from-a-stop-of-one-second`. Found by a model testing at the limits.

**How it showed.** On a link that was four fifths used, most rows were still late 20 s after the stop.

**Cause.** A reply that takes over 40 ms costs a second packet. Those filled the link's queue, in which the flushes waited too.

**Fix.** Late replies wait for a window while the link is full. See [a-full-link](../a-full-link.md).

**Test.** The case, which is timed, and `TestBusyLinkCatchesUpAfterAStall`.
