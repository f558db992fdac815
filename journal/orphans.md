# A pause waits for every statement that is older than the node

## The problem

After `PAUSE` no client of the node may commit, not even one of a killed process. A backend notices a dead node by `client_connection_check_interval`,
so a pause waited 1.5 s, and took what was left for direct clients. SQL from a table can turn that check off, and the node cannot read it.
The case `wrong-unproved-code-lets-a-killed-nodes-write-commit-in-a-pause` stored a row after `PAUSE` had returned.
A killed direct client's statement commits too, but it has promised nothing.

## Options

| Option | Why not |
|---|---|
| Set the interval again behind each unproved statement | One statement can turn the check off and then wait. The case's second round does so |
| Mark such a backend by an advisory lock | Its client sees the lock in `pg_locks`, and the same code can drop it |
| Keep cancel keys on disk | [Built once](bugs/orphan-without-a-connection-check-committed.md). A node with an empty disk has none |
| Refuse unreadable code | It is common, and nearly never touches the setting |
| Suspect only the node's own address | A replacement has another, and an ordinary role sees none |

None of these was built anew.

## What was built

An orphan never waits for its client, since it would read the end of its socket and leave. So a session that was at work at the node's first look stays a suspect until it is seen [outside a transaction](#late-packets).
`PAUSE` waits for suspects, and after `pause-timeout` fails with 55000 and their process IDs. It ends none, since they may be strangers.

A role with `pg_read_all_stats` reads the state. Any other role still sees transactions in `pg_locks`: a session rests if three looks in a row find it in none.
That is sampling. A procedure that commits in a tight loop would have to be caught between two transactions three times in a row.

My first version also took a transaction with no snapshot and no wait for a lock to be idle, so that a stranger's open transaction would pass. A model that read it broke it within minutes:
`CHECKPOINT` waits with neither, and the insert behind it committed in the pause. That is now the case's third round.

That covers commits which wait for a standby or the disk too. Their own test, and the trial commit that cleared them, are deleted.

An upgrade kills nothing, and should not pay for this. The new process suspects nobody, since the old one takes part in each pause. An old one that leaves with no work and no suspects says farewell.
Any other end makes the rest suspect anew. They call the roll twice a second, so that statements which begin later are not among the suspects. 66b5a6c3 says no farewell.

## The price

`PAUSE` at once after a node's start, beside a direct client from before it, on PostgreSQL 18. One run each, on a busy machine:

| The direct client | Superuser as the proxy's role | An ordinary role |
|---|---|---|
| None | 1.6 s | 1.6 s |
| An idle transaction | 1.7 s, and now 55000 | 55000 |
| 32 of pgbench without a pause, on two branches | 2.2 s | 55000 |
| One long statement | 55000 | 55000 |

I had expected pgbench to pass under an ordinary role. But its clients nearly always wait for a row's lock, in ever new transactions, which is just what an orphaned procedure looks like.
Clearing a session when its transaction changes would let pgbench pass, and the procedure too. So it fails closed, and the hint names the right that helps.
So under an ordinary role, a stranger's transaction that is older than the node fails `PAUSE` again, as it once did by a bug. It now does so with a clear error, and not after an upgrade.
A statement that began after the node's start costs nothing, and `orphan-wait=0` says that there was no predecessor.

## Late packets

A model that read this found that an orphan *can* wait for its client: when the killed node's last packets are late, and the end of the connection is behind them. The backend is idle at the first look, and commits when they come.

The usual reason is a loss, after which the dead process's kernel resends them for up to minutes. Backends' sockets now have `SO_LINGER` at 0, so that a kill drops whatever is unacknowledged and resets the connection.
`wrong-killed-nodes-kernel-resends-a-commit-in-a-pause` drops real packets, and shows that.

A balancer or a network can also hold the packets itself, for longer than `orphan-wait`. Two marks of that cost a client nothing, and a pause now waits for both, and then fails with 55000:

| Mark | Covers | Price |
|---|---|---|
| A transaction that has been open since the node's first look | A late `COMMIT`, or any later statement of a transaction | A stranger's idle transaction of that age fails `PAUSE` under every role, and not only under an ordinary one |
| A node that the server still shows, but that has run no check since half a second after this one's start | Whatever comes on any link, if the path holds them all, or the machine is frozen or gone | Beside other nodes, a `PAUSE` in a node's first 1.5 s waits until then. One that was frozen before it fails it |

At first only a session that was seen outside a transaction was cleared. A model that read this showed that a poller which commits and begins again at once is never seen so. Waiting for its client in another transaction now clears it too.
When such a node leaves, its other links' packets are arriving too. So the suspects are drawn anew 1.5 s later.

## What stays

One link is held, its backend is outside a transaction, and the end of the node's own link gets through. `wrong-late-packets-on-one-idle-link-commit-in-a-pause` puts a direct client under the same fault, and its row is stored too,
although it was dead and the server showed it as idle. To wait for that backend, or to refuse, a new node must tell it from an idle direct client's.
The server shows an ordinary role only a session's process ID, role, database, `application_name` and locks, and the mark must outlive the process that made it.

| Mark | Why not |
|---|---|
| `application_name` | It is the client's, which can read it and set it |
| An advisory lock in each backend ([patch](mark-each-backend.patch)) | Built, and the case was right. But a client that counts its own advisory locks in `pg_locks` got 1 where a direct one gets 0, with no fault at all. And dynamic SQL dropped the mark, which opens the hole again |
| Locks on the node's own backend, which name the others | They end with the node |
| A further backend that keeps such locks and outlives the node | It must never rest, since it would then read the end of its socket. So it cannot be told of a new backend before that is used |
| A role's setting with the process IDs | It would be exact, and I timed it. With 10,000 backends each login rewrites one row for 4.5 ms and 61 KB of log, and all nodes take turns at that. So a failover's logins would last up to 45 s. A row for each node needs an object in a database that the node only serves |
| Idle timeouts that the node keeps renewing | They are the client's settings too, and a paused node would lose its transactions |
| None: suspect every idle session that is older than the node | Every pause would fail beside a direct client's pool, or another node's |

The others were weighed on paper. The orphan may be all that is left of its node, so a mark is either in a session that its client can read and change, or stored in the database. No proxy that does neither can be right here, or refuse only here. The row was never confirmed, so a switchover that loses it loses nothing that a client was told of.
