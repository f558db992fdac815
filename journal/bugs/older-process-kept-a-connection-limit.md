# An upgrade shut out a role with a connection limit

Case: `wrong-upgrade-shuts-out-a-role-with-a-connection-limit`. Found by a model testing the operator's tools.

**How it showed.** Each new client got 53300.

**Cause.** The older process held all that the role was allowed.

**Fix.** A process that is refused asks the others, and one that has more closes a backend. Making the limit a claim would need it known before the first refusal.
Separate nodes still do not ask each other.

**Cost.** None that was noticed.

**Test.** `TestProcessesShareARolesConnectionLimit` in test/operation.
