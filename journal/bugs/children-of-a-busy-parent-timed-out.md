# Children of a busy parent timed out

Case: `wrong-children-of-a-busy-parent-time-out`. Found by a model testing locks.

**How it showed.** Three workers locked one parent row in turn, for 100 ms each. Its children waited 0.3 s directly. Through a node, 75 of 280 and 113 of 248 got 55P03 from a `lock_timeout` of 1 s.

**Cause.** Only a row that stands in the server's queue gets in between two holders, and few have a backend at a time. The others' timeouts ran meanwhile.

**Fix.** The node records when a waiting row gets its parent. Another that waits for the same parent, and came before that turn began, would have got it too alone.
So its timeouts count from then. If the parent then stays locked, they pass as usual.

**Cost.** Such rows can take several times their timeout. The 45 clients stored about 200 rows in the case's 5 s with 100 backends and 120 with 48, against about 500 directly.

**Test.** `TestChildrenOfABusyParentDoNotTimeOut` in internal/merge, under a fake clock, seen to fail without the fix.

**Left.** With 24 backends or 8, the first round of 50 ms turns outlasts the timeout, so no row gets in to show the way. The case now has 8.
Rows with a conflict clause, or a computed key, have no known parent.

**Tried.** First turns of 800 ms for rows behind a parent stored about 400 rows with 100 backends. That was dropped, since each row of a crowd behind a lasting lock would keep a backend from all other waiting rows for so long.
Queueing the children together, as one flush, was only reasoned: it would hold all their keys while it waits, and so close deadlocks.
