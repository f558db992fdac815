# The newest process leads

**Problem.** After an upgrade each process judged primaries and kept settings by itself. Five cases had an older one confirm rows on a server that the newest had left, or strand its clients.

| Option | Outcome |
|---|---|
| Share all state | A protocol for each fact, across versions. Not tried |
| An older process polls the newest, and ends when they differ | Tried: the five cases were right. But rows are confirmed until the next poll, and every failover ends those clients |
| An older process asks before it takes a new server | Does not help one that stays where it is |
| **The newest tells the others, and waits** | Chosen. Before it uses a server they have closed their backends on any other. Their idle clients keep their sessions |

A directive has a term, so that one from a process that has since retired or died is refused. No question passes the keeper during a handover, so a new
process directs just after it, and admits no client until then. Directing before the handover would let an upgrade that then fails change the node.

Routes are compared name by name. Ending a whole process whenever `databases` differs would be simpler, but a new alias would then cost all its clients their sessions.

A stopped process holds up the node's next change of primary. Killing it after a time was not chosen: a node that is stopped as a whole would do that on waking.

## A process that takes no directives

The release before this has none. It does take console commands. So the newest sends it `RELOAD`, and if that fails or a database has moved, or if its primary
still differs 3 s after a change, `FINISH UPGRADE` and `PAUSE`. It uses the new server only once that process has gone. Those commands reach all older processes.
Nothing keeps such a process from choosing another server first, or from taking over with its old settings.

## Backends of a process that has ended

A pause must outlast them, and no name in the server tells them from others'. Passing each backend's process ID to the other processes would allow ending them, but not after a restart of
the node, and the IDs are used again. So a pause waits for all transactions that were open at the time: 1.5 s for those that look at their sockets, and until `pause-timeout` for those that may wait for a standby.
It then fails and names them, since they may be anyone's.
