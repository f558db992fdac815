# A process of the previous release was ended for nothing

Case: `wrong-upgrade-from-the-release-that-adds-a-name-ends-all-clients` and `wrong-switchover-after-an-upgrade-from-the-release-ends-older-clients`. Found by a
model testing upgrades.

**How it showed.** A new alias, or a switchover that it had yet to notice, cost it its clients.

**Cause.** Any difference in routes or primary ended it. An earlier fix had caused it.

**Fix.** Only a name that may have clients counts, and it gets 3 s to find a new primary.

**Cost.** The newest process waits that long.

**Test.** The cases were run by hand, since they need the previous release's binary.
