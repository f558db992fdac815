# A replication connection stayed with a demoted primary

**Found by:** a model testing the operator's tools.

**How it showed:** after a switchover in which the old primary was only made read-only, `pg_receivewal` through a node went on streaming from
it, and silently missed every later row.

**Cause:** the pool closes the backends of an older primary, but has no slot for a replication connection.

**Fix:** each such connection is closed once the node has met another primary. Its consumer then reconnects, as after any break.

**Test:** `TestReplicationEndsWhenThePrimaryIsReplaced`.
