# Children of a busy parent time out

Fixed since, when [the waiting room went](../blocked-rows.md). Case: `wrong-children-of-a-busy-parent-time-out`. Found by a model testing locks.

**How it shows.** Three workers locked one parent row in turn, for 100 ms each. Its children waited 0.3 s directly. Through a node, 75 of 280 and 113 of 248 got 55P03 from a `lock_timeout` of 1 s.

**Cause.** Only a row that stands in the server's queue gets in between two holders, and few have a backend at a time. The others' timeouts run meanwhile.

**Tried, and undone.** The node recorded when a waiting row got its parent. Another that waited for the same parent, and came before that turn began, would have got it too alone, so its timeouts counted from then.
That helped with 48 backends or more. But the row may have a second lock to wait for, which it has not yet met. A model testing the fix gave six such rows a second parent that was locked for 1.5 s,
and a `statement_timeout` of 1 s. In one run of two all were stored after 1.7 s, where direct ones got 57014. That is worse than a needless timeout.

**Also tried.** First turns of 800 ms for rows behind a parent stored about 400 rows in the case's 5 s, against about 500 directly. That was dropped, since each row of a crowd behind a lasting lock would keep a backend from all other waiting rows for so long.
Queueing the children together, as one flush, was only reasoned: it would hold all their keys while it waits, and so close deadlocks.
