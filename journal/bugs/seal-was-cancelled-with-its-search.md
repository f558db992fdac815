# A seal was cancelled with its search

**Found by:** CI, on an overloaded machine (`hang-restarted-node-refuses-its-primary-at-an-earlier-address`).

**How it showed:** The node refused its own primary at its first address, in two runs of four.

**Cause:** The seal was made under the context of the dial that had found the primary, which could end as soon as that was known. A build with more logging showed "context canceled" in each failure that was read.
The first guess was a slow disk. A change for that did not help, and was undone.

**Fix:** The seal no longer ends with that context. It has its own time limit.

**Test:** `TestSealOutlastsItsSearch` ends the search as the seal is sent. Also that case, which meets the race only by chance. In builds whose seal takes a second, it failed in 2 runs of 24 without the fix, and in none with it.
