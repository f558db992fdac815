# A killed process's backend committed in a pause, since it never looked at its socket

Case: `wrong-killed-process-commits-in-a-pause-without-the-connection-check`. Found by a model testing pauses.

**How it showed.** A client had raised `client_connection_check_interval`. Its insert waited for a lock across the node's death, and committed after `PAUSE` had returned.

**Cause.** A pause took any session that outlived 1.5 s for a direct client's.

**Fix.** Each process lists its backends' cancel keys in a file that it keeps locked. A pause cancels those of ended processes that the server still has. A key needs no right, and fits no later process with that ID.
This comes after the wait for commits, so that none which waits for a standby is cancelled.

**Rejected on paper.** Waiting for all old statements from the node's address fails `PAUSE` for a direct migration. The kernel's table of sockets forgets within a minute, and needs the right to see ports. Capping the setting shows in `SHOW`, and misses a `SET` inside the transaction.

**Cost.** A small write, with no sync and on a goroutine of its own, after a backend opens.

**What remains,** by reading. A node with an empty or unwritable folder, a replication connection that has raised the setting, and a procedure that also catches its cancel. The first is `wrong-replaced-nodes-backend-commits-in-a-pause-without-the-connection-check`.

**Test.** The case, in test/known/fixed.

**Not built for that case:** marking each backend that has raised the setting, as by an advisory lock. Clients would see the mark and could drop it, and a `SET` inside the transaction would come before it.

**Tried for that case:** a pause that also waits for each old, running statement from the node's address. On 18, `PAUSE` then no longer returned before the orphan's commit. But it waited just as long for a direct client's statement, and had not returned after 25 s for either.
Without the key it cannot tell them apart, so it may end neither, and a replacement at another address would see nothing. Left to try is the mark, with a second one for each live node. That is a new mechanism, and still misses a `SET` inside the transaction.
