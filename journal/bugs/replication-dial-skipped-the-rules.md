# Replication connections skipped the rules of other dials

Cases: `loss-replication-connection-writes-to-the-old-primary`, `loss-replication-login-fires-a-trigger-during-a-pause`, `hang-renewed-certificate-shuts-out-replication`, `wrong-replication-stays-on-a-standby-that-is-promoted`. Found by a model testing rights.

**How it showed.** Behind one address, a write was confirmed on an old primary. A login trigger wrote during a pause. Renewed certificates shut such clients out. A stream outlived its standby's promotion.

**Cause.** A physical WAL sender takes no SQL, so it had a dial of its own, which checked nothing.

**Fix.** It shares `tryRoutes`. `IDENTIFY_SYSTEM` must show the primary's cluster and timeline, and the node's own backend must see the sender's process, which also gives it its generation. A login that fires a trigger passes the gate. The wait for that comes before the one place for trials, so physical logins go on in a pause.

**Tried.** The lineage alone cannot tell a standby, or a copy on the same timeline, from the primary.

**Cost.** Two more round trips for each such login.

**Tests.** The cases, and `TestReplicationReachesOnlyThePrimary`.
