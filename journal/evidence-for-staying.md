# A client stays only on evidence

**Problem.** [The roll call](roll-call.md#a-crash-looks-like-a-restore) left two ways for a client to outlive a row that it was told of. Both came from one habit:
the node kept its clients unless something spoke against the next server. A copy that is ahead in its log passed for a crash, and the only listed standby passed for the synchronous one.
Looking for the habit found two more: the same copy put through a promotion, and a cold copy that had more sessions and transactions than the primary, which passed for a clean restart.

Now `doubtOf` ends every client that has had an answer, unless something speaks for the server.

## That it descends from the primary's run

| Option | Outcome |
|---|---|
| Counters and times that a copy would get wrong | What there was. Each is an inequality, which a busier copy satisfies. Deleted |
| A pattern of committed and aborted transactions | Rejected on paper. It gives one bit for each transaction ID, so each node would burn dozens a second, and write to a database that it only serves |
| The log ends exactly where the last check saw it | Rejected on paper. It holds only for an idle server, and after a switch of WAL files a copy can match it |
| **The synchronous standby replays the restarted primary's log** | Chosen for a crash, where there is one. At first I rejected it, since it comes up to 5 s late. But commits wait for that standby anyway, so only reads and logins pay |
| **The last commit's ID and microsecond** | Chosen for a crash. It needs `track_commit_timestamp`, and no right. Without it or a standby, a crash ends clients, as it does directly |
| **A number in the statistics** | Chosen for a clean restart, since only that keeps them. Any role can raise a catalog's count of scans, so nodes raise one until it spells the run's start. It writes nothing, and costs about 10 ms once |
| **A standby was seen to keep pace, or has a slot of the primary's** | Chosen for a promotion. Before, any standby on the first timeline was taken to have followed |

The number needs two counts, and [has three](riding-out-failures.md#two-restarts-in-a-row). With one, the first node to reach the new run would overwrite it before the others had looked. It is derived from the run, so no node has to remember it.

One wrong guess: that this covered all ordinary procedures. A switchover by `PAUSE` and `RELOAD` goes to a standby that was never listed and may have no slot, and an old case failed.
There the successor's log must end where the primary's did, but for the shutdown's checkpoint. That is weaker than a seal, so it counts only in a pause.

## That it is the synchronous standby

This part and the next were built, and then replaced by [bookmarks](#asking-the-successor).

| Option | Outcome |
|---|---|
| One replication connection, and two listed hosts | What there was. A cascade defeats it, and three members got nothing from it |
| The sender's `application_name` is the standby's `cluster_name` | Rejected. Patroni gives all members the cluster's name there, Debian gives all `15/main`, and a cascade that was made by `pg_basebackup` inherits its parent's |
| The standby's receiver ends with the primary | Rejected. So does a cascade's, if the primary and its standby share a site |
| Addresses and start times of the two processes | Needs `pg_monitor` |
| **The replication slot** | Chosen. Every role sees which sender has it, how far its standby has got, and that standby's `primary_slot_name`. Patroni and CloudNativePG use slots by default |

A standby counts if `synchronous_standby_names` names exactly as many as a commit needs, it is one of them, and it has the log from when that became so. Under `*`, another could come and stand in between two checks.
If it names more, as in `ANY 1 (a, b)`, so many others must have had no more of the log than the successor that each commit has reached one of them. Each roll call of the outage reads that, and whoever was answered after the last such reading is ended.

## A reload between two checks

If the setting is relaxed, a commit is released and the primary dies, all within half a second, the last check still speaks for the standby. My first version left that as a proviso.

| Option | Outcome |
|---|---|
| The flush's existing look at `pg_conf_load_time()` | Not enough. It comes before the commit, and a reload releases commits that are already waiting |
| The successor's last replayed commit time: whoever was answered before it is safe | Exact, and needs no slot. But it ends the last writers at every failover, though the standby has their rows. Not built |
| The log's position behind each commit | The same, for fewer clients: the position includes others' commits that are still on their way. A hardened role may not read it. Not built |
| **The setting itself, read behind each commit** | Chosen. It is one more column in a lease's check. A flush sends a `SHOW` behind its Sync, in the same packet, and only while the node relies on a standby |

A flush that loses its backend between the commit and that answer is uncertain, as it would have been some microseconds sooner. Otherwise about one failover in thirty, by estimate, would end all of a node's busy clients.
At first any failed write was then uncertain too, since only the question might be missing. The campaign caught that: 326 rows in 40 cuts got 08007 though they had never left. The flush now counts the bytes that it has written.
A session whose check is lost has had its result, so only that client loses the standby's word.

## Asking the successor

All of that inferred that a commit had reached the standby, and three holes stayed. A reader can see a commit that never waited, because of a low `synchronous_commit` or a cancel.
A namesake of the standby can attach and answer between two checks. And a reload can reach the checkpointer ahead of the backend that shows the setting. I had thought that the last two could not be shown.
Each has a case now; the third sends SIGHUP to the checkpointer alone. Writing them found a fourth: a health check took the *flushed* log for all that anyone had seen, but a commit with `synchronous_commit` off is seen before that.

So the node no longer infers. Each reply has a *bookmark*, and at a failover the successor shows whether it has that.

| Option | Outcome |
|---|---|
| The successor's last replayed commit time | Costs nothing for each request. But it ends the last writers at every failover, and on a quiet server every reader of the last half second. Not built |
| The end of the log, behind each transaction | Chosen for what passes through, and for convoys. It takes the place of the setting in the check. Alone it ends the last merged writers too, since it includes others' commits that are still on their way |
| A flush's transaction ID, and `pg_xact_status` on the successor | Alone it is wrong: a successor that never heard of an ID gives it to another transaction |
| **That ID, and the end of the log ahead of the commit** | Chosen for flushes. A server with that much log has seen the ID, so its status is of this transaction. That is exact both ways: a writer stays if and only if its commit is there |
| Each reader's whole snapshot | Rejected on paper. The successor cannot tell a transaction that had aborted from one whose commit it lacks |

My wrong guess was that a quiet server's log ends where its standby's does. Reads write it too, when they prune a page or set a hint under checksums, and nothing flushes that for up to 15 s.
An old test lost an idle client so. A bookmark therefore also has the next transaction ID, and each sighting of a standby its `xmin`: it has replayed the end of every transaction before that. Either of the two measures will do.
At first I took the snapshot's `xmax`, which leaves out open transactions. A model that read it drew one value of a sequence twice on one connection: its `nextval` had logged nothing, and rested on another's open transaction.
A prepared transaction slipped through likewise. So the log that a successor needs now stands still only while no writer is open.

Replies without a bookmark count as before, by the health checks. So a new source of replies ends too many clients, and never too few. Three sources say better: the node's own answers tell of nothing,
a kept description of the moment when a study first found its types, and a reply that a new primary has overtaken is judged when it leaves.

The names of standbys, quorums, the count of stray commits and the `SHOW` behind each flush are deleted. That `SHOW` was a transaction of its own, and made a flush uncertain if it was lost. Its place is taken by one statement within the flush.
Now `*`, `ANY 1 (a, b)` with a silent member and an asynchronous standby all keep the clients whose commits the successor has. After a crash the node waits for a synchronous standby to follow even with `track_commit_timestamp`,
since only that shows whose transaction an ID is.

The price is that a client whose statement passed through in the primary's last millisecond or so may be ended, though all it saw is there. If the standby stalls first while writers wait for it, that holds for all readers since.
The campaign's stricter judge found two needless endings: a unit's result had dropped its bookmark, and a crashing server's warning counted as telling of a commit.

## The crash of one process

A server that recovers from that keeps its start time, so the node took it for the same run and ended nobody. Yet it loses the commits that were only in memory, and a reader outlived one.
Each login already read where the last recovery had ended. When that rises, clients are now judged as at a failover, with the log shared up to there. A flush's commit was on the disk, so its clients stay.

## A seal that hides a commit

A lone server with `track_commit_timestamp` has no bookmarks. Its seal is `pg_last_committed_xact()`, which was taken for the log's last commit. But a commit enters the log first and that record second, so two can swap places.
If the hidden one is asynchronous and a crash loses it, its reader stayed. I could not provoke the swap, so `wrong-client-outlives-a-commit-that-the-seal-hides` has a link give the checks the earlier answer. It showed the bug at the first try.

| Option | Outcome |
|---|---|
| Demand the whole log | It ends idle clients beside any open transaction. It stays the rule for a client that has drawn from a sequence |
| Demand the log as it was when the seal was first read | Written, and dropped before it ran: it ends them if that transaction began in the same half second, as in `TestPrimaryRestart` |
| A digest of each half second's commits | Rejected on paper. Every node would pay for every commit, at all times |
| **Ask the recovered server about each transaction that ended since the last check whose whole log it has** | Chosen. It costs one query after a crash. Each must have committed before the new start |

A rollback looks like a lost commit, so it ends the clients that were answered since that check. A direct connection would have ended anyway.

## What is left

A server whose log is long enough is still believed on its seal alone. So a copy passes if it was cut exactly between two swapped commits, the primary never committed again, and the copy was run elsewhere until its log had passed the primary's, and was then started in its place. That is far less likely than a stranger's match with a count of scans, which is one in 8,192.
