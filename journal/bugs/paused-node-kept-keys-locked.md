# A paused node's half-sent flush kept its keys

Case: `hang-paused-node-keeps-keys-locked`. Found by a model testing release 0.1.0.

**How it showed.** On PostgreSQL 15, other nodes' rows for those keys waited for as long as the node was paused.

**Cause.** Before 17 [no setting](../stuck-flushes.md) ends a transaction that waits for its next message.

**Fix.** On those servers, a node whose row has waited for a lock for 5 s terminates the flush backends of its database and role that have been waiting
that long for the rest of a flush. Their node learns of a rollback or of an uncertain outcome, and both are true.

**Cost.** A query a second on a node with such rows. A role cannot end another role's backends, so only rows of the same role, or of a member, free the keys.

**Test.** `TestStuckFlushReleasesItsLocks` in test/faults, which no longer resumes the node on older servers.

**Later.** A node now also searches as its own user, which frees the keys for all roles if that is a superuser: `hang-stopped-node-keeps-keys-from-another-role`. That costs a second query.
With no other node, nothing is left that could end the flush: `hang-stopped-node-keeps-keys-from-direct-clients` is open. A statement that passes through starts no search either.

**Tried for that case:** binding a flush's statements first, and running all by one Query of `FETCH` commands, so that nothing runs until the whole flush has arrived. On 15 that works for an insert with `RETURNING`.
One without it, and a `COPY`, get "unsupported portal strategy". Any other flush has a gap between its first statement and its Sync. Left to try is giving up `COPY` before 17, with a `RETURNING` on every statement.
