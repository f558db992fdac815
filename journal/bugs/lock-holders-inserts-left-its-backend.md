# A lock holder's inserts ran on another backend

Cases: `loss-row-commits-after-advisory-lock-is-lost`, `wrong-idle-timeout-ends-busy-lock-holder`. Found by a model in an earlier test of 0.1.0.

**How it showed.** A leader's row was committed after its advisory lock had ended with its backend. And `idle_session_timeout` ended a lock holder
that inserted ten times a second.

**Cause.** A pinned client's inserts merged. So their commits did not depend on the backend that had the lock, and that backend was idle.

**Fix.** A client that has a backend runs everything on it.

**Cost.** Its inserts do not merge until it lets go.

**Test.** `TestClientThatHasLostItsLockStoresNothing` and `TestBusyLockHolderIsNotIdle` in test/sessions.
