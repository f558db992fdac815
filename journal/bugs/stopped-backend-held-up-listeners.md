# A stopped server process held up all of a role's listeners

Case: `hang-stopped-shared-backend-holds-up-all-listeners`. Found by a model testing faults.

**How it showed.** Their queries got no answer, and their notifications did not come.

**Cause.** Each request of a listener first waits for the shared backend, with no limit.

**Fix.** The node sends that backend a Sync each second. It gives it up after ten seconds of silence in which the server kept answering, and showed it waiting for no lock.
Its listeners are then told that they have missed notifications. Only ceasing to wait was rejected on paper: an `UNLISTEN` would drop notifications unnoticed, and an idle listener would never learn.

**Cost.** A Sync a second for each role and database that has listeners. Directly, only one client would have suffered.

**Test.** The case, in test/known/fixed.

**Still open** (`wrong-stopped-shared-backend-ends-other-listeners`, the case as it first was)**:** The other listeners wait 10 s and are ended. Directly they are served.
