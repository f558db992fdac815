# A SELECT on a replication connection was misjudged

Cases: `loss-crash-after-skip-in-a-function-on-a-replication-connection` and `hang-pause-holds-a-replication-read-for-a-name`. Found by models that tested or wrote [the neighbouring fix](replication-connection-wrote-unseen.md).

**How it showed.** A function's `DO NOTHING` succeeded, and a crash lost the row that it had met. And a pause held a read of a table named `hold`.

**Cause.** A read counted as a write only if its transaction had an ID, and a skip gets none. In its text, a few words counted as signs of a write wherever they stood.

**Fix.** It also counts as a write if it has locked a logged table for writing, [as in a session](skip-went-unseen.md). Those words count only beside the token that gives them their meaning.

**Cost.** The server lists its locks after each such read. A function whose `UPDATE` finds no row now waits for a pause and a standby.

**Tests.** `TestSkipOnAReplicationConnectionMakesTheRowThatItMetDurable` in test/operation and rows of `TestKindOf`, which failed without the fix.
