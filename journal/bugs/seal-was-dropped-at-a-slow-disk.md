# A seal was dropped if the disk was slow

**Found by:** CI, on an overloaded machine (`hang-restarted-node-refuses-its-primary-at-an-earlier-address`).

**How it showed:** The node refused its own primary at its first address, in two runs at the same moment. Sixteen more runs did not repeat it.

**Cause:** Inferred, since those runs kept no log: a seal had just been made to wait for the disk, and was thrown away if that outlasted `connect-timeout`.

**Fix:** Such a seal is kept until the next check makes another.

**Test:** That case, with a build whose wait sleeps for 6 s. No test in CI stalls the disk there.
