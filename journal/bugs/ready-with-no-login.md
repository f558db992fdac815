# A node was ready while no login reached the database

Case: `wrong-node-is-ready-while-no-login-reaches-the-database`. Found by a model testing certificates that expire.

**How it showed.** Each client got 57P03, and `/readyz` 200.

**Cause.** The health check kept its open backend, and a broken trial login did not make it dial.

**Fix.** It does.

**Cost.** One login of the node's own for each such trial.

**Test.** `TestNodeIsUnreadyOnceNoLoginReachesTheDatabase` in test/access.
