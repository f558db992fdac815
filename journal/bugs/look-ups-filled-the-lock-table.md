# Look-ups and functions filled the lock table

Found by a model testing merged statements.

**How it showed.** 800 clients inserted into a plain table, each with a look-up in its tenant's partition of another. A direct bystander's read got 53200. A function that writes such a table did the same.

**Cause.** The node [counted the locks](flushes-filled-the-lock-table.md) of only the statement's own table.

**Fix.** It counts those of all tables that the statement or its functions look up or write.

**Cost.** Such statements get smaller batches.

**Test.** `TestFlushCountsTheLocksOfOtherTables`. The tester's script, `wrong-look-ups-in-many-partitions-fill-the-servers-lock-table`, was then right on 15 and 18. It takes half a minute, and is not kept.
