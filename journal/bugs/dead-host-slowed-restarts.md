# A dead host slowed each restart

Case: `hang-dead-host-in-the-list-slows-each-restart`. Found by a model following leads.

**How it showed.** A held insert waited 5 s or more after a restart of under a second.

**Cause.** Each search waited for every host.

**Fix.** A host whose last dial timed out gets 1 s, and is tried in full in the background. The search that first finds it dead still waits: it may be a promoted
standby that is slow.

**Cost.** None that was noticed.

**Test.** `TestHostThatIsKnownToBeDeadHoldsUpNoSearch` in internal/upstream/backend.
