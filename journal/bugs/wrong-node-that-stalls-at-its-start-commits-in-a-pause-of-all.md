# A node that stalled at its start committed in a pause of all

Case: `wrong-node-that-stalls-at-its-start-commits-in-a-pause-of-all`. Found by a model trying suspected losses.

**How it showed.** It had read that there was no order, and had yet to show itself.

**Cause.** The order relied on half a second for that.

**Fix.** Each own backend shows its process before it reads. So an order is either read, or waits for the process.

**Test.** The case, and `TestOrdersReachANodeAfterDrawnEvents`.
