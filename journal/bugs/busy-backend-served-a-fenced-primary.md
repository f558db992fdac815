# A backend that had been busy went on serving a fenced primary

Case: `loss-node-writes-on-to-a-primary-fenced-read-only`. Found by a model testing the operator's tools.

**How it showed.** The primary was made read-only in its configuration file, and the node said that it had none. Yet new transactions with `BEGIN READ WRITE` committed there, and the switchover lost them.

**Cause.** The node closed its idle backends once. Those that were leased came back to the pool.

**Fix.** They are closed when their leases end.

**Cost.** If the fence is lifted again, they must be opened anew. The fix [missed two paths](fence-missed-idle-and-pinned-backends.md).

**Test.** `TestBackendThatWasBusyAtAFenceServesNoMore` in test/access, which failed without the fix.
