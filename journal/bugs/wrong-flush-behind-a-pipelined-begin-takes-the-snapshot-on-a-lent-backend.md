# The confirmation took a client's snapshot

Case: wrong-flush-behind-a-pipelined-begin-takes-the-snapshot-on-a-lent-backend

**Found by** a model testing clients and connectors.

**How it showed.** Under `REPEATABLE READ`, a read behind a `LOCK` missed a row that was committed before the lock.

**Cause.** The node's confirmation was the first query of the client's new block, and took its snapshot.

**Fix.** [No backend is lent to a transaction](../lent-backends.md#only-single-statements).

**Test.** [The case](../../test/known/fixed/wrong-flush-behind-a-pipelined-begin-takes-the-snapshot-on-a-lent-backend.py), and `test/sessions/lent_test.go`.
