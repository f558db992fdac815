# A node took a standby that lacked a row of a client with its own backend

Case: `loss-node-takes-a-standby-that-lacks-a-row-confirmed-to-an-own-backend`. Found by a model testing `own-backend` under faults.

**How it showed.** The node had confirmed the row, and did not ask for the operator.

**Cause.** A reply counted only with the place that the check behind its transaction reads. Such a client has no check, nor has a replication connection.

**Fix.** The barrier reads the place. A commit whose place is unknown counts against every successor, until the next health check.

**Test.** The case.
