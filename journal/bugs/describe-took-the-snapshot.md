# A Describe took the snapshot

Case: `wrong-describe-of-a-kept-statement-takes-the-snapshot`. Found by a model that tried to break the fixes of hidden statements.

**How it showed.** A block at `REPEATABLE READ` described an earlier statement, locked a table and read it. It missed a row that was committed before the lock.

**Cause.** The node parsed the statement again, to see whether DDL had changed its result. A Parse takes the snapshot.

**Fix.** Ahead of a block's first query, the node verifies the statement's definitions on another backend. If none has changed since its Parse, it answers from memory.

**Cost.** A look-up for each such Describe. It takes no lock on the tables, as directly it would, so DDL behind it fails the Bind in place of waiting.

**Still open.** `wrong-describe-under-a-set-path-takes-the-snapshot`: a client that has set its path, or has temporary objects, may mean other tables than the proof has seen.
