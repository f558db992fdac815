# The rows of one insert acted as separate statements

Case: `wrong-rows-of-one-insert-act-as-separate-statements`. Found by a model testing wider merging.

**How it shows.** An upsert of two rows, whose trigger updates the second row's key, was stored where directly it gets 21000. Two columns that a counting function fills got each other's numbers.

**Cause.** The planner listed the ways in which functions could tell that an insert was cut into rows, and missed two.

**Fix.** An insert of several rows passes through if any function writes, draws, notifies or raises a notice.

**Cost.** Such inserts no longer merge under an audit trigger. Single rows, and batches of them, still do.

**Test.** The case.
