# A stopped server process held up all of a role's listeners

Case: `hang-stopped-shared-backend-holds-up-all-listeners`. Found by a model testing faults.

**How it showed.** Their queries got no answer, and their notifications did not come.

**Cause.** Each request of a listener first waits for the shared backend, with no limit.

**Fix.** The node sends that backend a Sync each second. It gives it up after ten seconds of silence in which the server kept answering, and showed it waiting for no lock.
Its listeners are then told that they have missed notifications. Only ceasing to wait was rejected on paper: an `UNLISTEN` would drop notifications unnoticed, and an idle listener would never learn.

**Cost.** A Sync a second for each role and database that has listeners. Directly, only one client would have suffered.

**Test.** The case, in test/known/fixed.

**Still open** (`wrong-stopped-shared-backend-ends-other-listeners`, the case as it first was)**:** The other listeners wait 10 s and are ended. Directly they are served.

**Built, and not kept.** A request waited for the shared backend for a second at most, and the node never gave that up. The other listener's query was then answered, after 3.2 s.
But a notification that had been committed meanwhile did not come in 12 s, the client's `UNLISTEN` succeeded without it, and it was gone for good with no error. That turns an error into a silent loss.

Another backend cannot stand in: one that listened after the commit got nothing, since the server starts each listener at the queue's end. So what is committed between the stop and its discovery exists only in the stopped process.
Left to try is a second backend that always listens beside the first. That doubles the listeners' backends and their part of each `CONNECTION LIMIT`, must match two streams whose messages have no identity, and outlasts one such fault only.
