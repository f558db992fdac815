# Statements of ours stood between a client's last one and its commit

**Symptom.** Seventeen open bugs. A cancel or a `statement_timeout` at a closing Sync reset the connection. A commit failed with 42501, or got 08007 at a
`CONNECTION LIMIT`, on a fenced primary or for want of a second backend. Logins waited behind commits. With a low level, a write through an operator class was not durable.

**Cause.** The level was raised by a hidden statement, as the client's role and under its timeouts. Where none fitted, a list of what may write decided on a barrier,
which ran as the client too.

**Fix.** Backends log in with a durable level, and the barrier runs on the node's own connection. See [durable-commits](../durable-commits.md).
A client whose level is low now takes the barrier whatever it has run, so no list can miss a write. On PostgreSQL 19, `ON CONFLICT DO SELECT` counts as a skip whatever its tag.

**Left.** A read that cannot be proved may wait for a standby that is away, or have a late `statement_timestamp()`; that entry says why.

**Bugs of the fix.** A model that checked it under faults saw 08007 for writes that had never been sent. With a standby named, the node waits for a snapshot
ahead of the request, and the server had died in that wait. The backend is now probed behind each such wait. It also saw a snapshot taken for each statement of a pipeline, where only the first needs one,
and a skip go unnoticed in `PREPARE ..; EXECUTE` as one query, since the proof of a `PREPARE` leaves skips out.
