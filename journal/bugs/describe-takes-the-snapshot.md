# A Describe takes the snapshot

Case: `wrong-describe-of-a-kept-statement-takes-the-snapshot`. Found by a model that tried to break the fixes of hidden statements.

**How it shows.** A block at `REPEATABLE READ` describes an earlier statement, locks a table and reads it. It misses a row that was committed before the lock.

**Cause.** The node parses the statement again, to see whether DDL has changed its result. A Parse takes the snapshot.

**Tried, and undone.** Ahead of a block's first query, the node verified the statement's definitions on another backend, and answered from memory if none had changed. That made the case right on 15 and 18.
But each such Describe then took a second where the role was at its `CONNECTION LIMIT`. It also took no lock on the tables, as directly it does, and could not serve a client that had set its path.

**Tried,** as messages to 15 and 18: the Parse, `ROLLBACK AND CHAIN`, and then the Describe. The later read saw the row, but the block had lost its `SET LOCAL`. That would serve only a block's very first message, and was not built.

**Fix.** Above `READ COMMITTED`, such a Describe is now [answered from memory](../second-parse.md).
