# Idle and pinned backends went on serving a fenced primary

Cases: `loss-node-writes-on-to-a-fenced-primary-if-a-login-notices-first` and `loss-pinned-client-writes-on-to-a-fenced-primary`. Found by a model testing [an earlier fix](busy-backend-served-a-fenced-primary.md).

**How it showed.** The node said that it had no primary, yet new transactions with `BEGIN READ WRITE` committed on the read-only host. The switchover lost 67 and 104 rows.

**Cause.** Only a health check on an open backend closed the others. If a login of the proxy's own met the fence first, every later check failed in its dial. A pinned client waited only for a pause.

**Fix.** Such a dial closes them too, if it is the known primary that says it is none. Any standby in the list says the same, which must not cost backends. A pinned client's next transaction waits as others do, and so does a write on a replication connection.

**Cost.** During a fence, a pinned client cannot read or release its lock either, until `backend-wait` ends the wait.

**Test.** `TestFenceThatALoginMeetsStopsIdleAndPinnedBackends` in test/access, which failed without the fix.

**A refusal lifted the fence** (`loss-pinned-client-writes-on-to-a-fenced-primary-that-refuses-logins`, found by a model testing this fix). Any refused login counted as the end of the outage, and
105 rows were lost. Now only a login that succeeds lifts a fence, at no cost. `TestRefusedLoginLiftsNoFence` in test/access failed without that.

[A login from before the fence](login-from-before-a-fence-lifted-it.md) lifted it too.
