# An own backend waited seconds while the node's login was refused

Case: `hang-own-backend-waits-seconds-for-each-statement-while-the-nodes-login-is-refused`. Found by a model testing own-backend under faults.

**How it showed.** Each statement took seconds.

**Cause.** The barrier waited for a new login of the node's own, behind its back-off, before the client's backend stood in.

**Fix.** As [on a full server](hang-own-backend-waits-a-minute-for-each-statement-on-a-full-server.md), any refusal of that login ends the wait.

**Test.** The case, which is timed, and `TestNodeLacksItsOwnBackendOnlyOnceRefused`.
