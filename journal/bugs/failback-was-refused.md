# A failback on a mirrored disk was refused

Case: `hang-node-refuses-a-failback-on-a-shared-disk`. Found by a model testing the fix of [old-primary-on-the-same-timeline](old-primary-on-the-same-timeline.md), which caused it.

**How it showed.** The disk moved to a second host and back, and the node stayed unready.

**Cause.** A host that the node had left was refused on that timeline, since its position does not tell it from an old primary that has got ahead.

**Fix.** After a move on one timeline the node runs 40 empty transactions, and commits half of them by lot. A host that it has left counts as any other if `pg_xact_status` gives those outcomes there.
Another history has about one chance in 10^11.

**Rejected on paper.** The time of the last checkpoint needs clocks that agree, and an old primary that restarts twice passes it.

**Cost.** Those 40 transaction IDs, and 40 more for each million. A node that is down at the return, or whose role may not call those functions, still needs a `PAUSE`.

**Test.** The case, in test/known/fixed. `TestNoRowGoesAstrayAndNoClientOutlivesItsRows` has the old primary that gets ahead.
