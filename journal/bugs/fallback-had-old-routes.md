# An older process took over with its old routes

Case: `loss-older-process-takes-over-with-its-old-routes`. Found by a model testing the operator's tools.

**How it showed.** A database had got its own section by `UPGRADE`. When the new process died, new clients' rows went to the old copy. The older process's connected
clients had been writing there all along.

**Cause.** Nothing compared the processes' settings.

**Fix.** An older process ends the clients of a database whose name leads elsewhere. One that lacks any of the newest's settings does not take over, so the node
ends.

**Cost.** After an upgrade that changed a setting which does not reload, the death of the newest process ends the node.

**Test.** The case, in test/known/fixed. `TestUpgradeEndsOnlyTheClientsWhoseDatabaseHasMoved` in test/operation.
