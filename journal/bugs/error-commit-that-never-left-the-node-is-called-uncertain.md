# A COMMIT that was never sent was called uncertain

Case: `error-commit-that-never-left-the-node-is-called-uncertain`. Found by a model checking a record of clients under faults.

**How it showed.** A transaction's link broke between two of its statements, or during a look-up for one. The node wrote the `COMMIT` into the dead socket, and gave 08007.

**Cause.** The node looked at its backend before a transaction's first write only, and counted a `COMMIT` as sent once it was queued behind anything that was.

**Fix.** A line notes when all that it has written is answered, and none of that may have committed. It then looks at the socket before it writes what may commit, and a loss until then is a rollback.
The note is taken at the end of an exchange and dropped by any write, so it can only repeat what the node would have said at that moment.

**Cost.** One system call for each commit that is not in its transaction's first write.

**Test.** `TestCommitBehindALossIsNotUncertain`.
