# A second fall of a node's share left no place for flushes

Case: `hang-second-join-stops-inserts-on-a-blocked-node`. Found by a model testing [the fix that caused it](shrinking-budget-never-shrank.md).

**How it showed.** Several roles' statements waited for one locked table while nodes joined one after another. From the second on, inserts into a free table got 53000.

**Cause.** The budget kept its reserves only beside the leases from before the first fall. Those granted since sat in the spare places, and the second fall took these away.

**Fix.** No fall takes the budget below the leases that are out, plus the places of a flush and a look-up. That floor has no room for a further statement, and sinks as the leases end, so the node still makes way.

**Cost.** A blocked node keeps up to two backends more, or three with prepared transactions. As before, one that has not flushed for a minute keeps no place for flushes.

**Test.** `TestEachFallOfTheShareLeavesAFlushAPlace`, which failed without the fix.

**Still open** for a node that has not flushed for a minute: `hang-first-insert-starves-after-two-falls-of-the-share`, found by a model testing this fix. `needs` counts the reserve for
flushes, which is then 0. **Tried:** to count one place always. No reserve guards that place, so a session takes it. In a unit test of the budget under steady demand, the flush still had
no place, and the budget stayed at 52 through 1,000 leases, where without the change it sank to its share of 29.
