# Two upstreams on one server took each other for other nodes

Case: `wrong-two-sections-on-one-server-break-pg-cancel-backend`. Found by a model testing several upstreams.

**How it showed.** A lone node refused every `pg_cancel_backend` with 0A000, and kept drawing new numbers while it had no client.

**Cause.** Each upstream has a name of its own in the census, and all have the node's number.

**Fix.** A process's pools know each other's names, and so do the node's other processes. The call also finds a client of another upstream that has the same primary.

**Test.** The case, which now cancels through both upstreams.
