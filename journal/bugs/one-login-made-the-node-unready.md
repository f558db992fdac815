# One login made the whole node unready

Cases: `hang-one-locked-database-makes-node-unready`, `hang-role-transaction-timeout-makes-node-unready`. Found by a model testing merged statements.

**How it showed.** While a catalog of one database was locked, or one role had a very short `transaction_timeout`, `/readyz` failed and other logins
got 57P03. Abandoned dials piled up on the server: 40 with a budget of 24.

**Cause.** Any dial that ended without a refusal started an outage, and gave up its place in the budget at once.

**Fix.** A client's dial holds back only its own login, and has the health check dial too. Only the proxy's own login starts an outage, and only it
dials during one. A dial that has timed out keeps its socket and its place until its process has ended, and the pause before the next doubles.

**Cost.** An outage that only new connections meet is declared one dial later.

**Test.** `TestLockedDatabaseHoldsUpOnlyItsOwnClients` in test/access. `TestNodeIsUnreadyIfTheServerTakesNoNewConnection` shows that a real outage is still seen.

**A wrong guess.** AuthenticationOk would tell a login that waits for a lock from a server that hangs, but the server holds it back until the login is complete.
