# What a successor must have

**Problem.** The node inferred what had been confirmed from the log's position and `xmax` at its health checks. Models testing it showed both errors. It asked too little: the last half second was unknown to it,
and beside any open writer the last commits stayed unknown for good. It asked too much: a rollback behind a waiting commit made it refuse its synchronous standby.

## Where a commit comes from

| Source | What is kept | Why so |
|---|---|---|
| A flush's reply | Its ID, and the log's end ahead of its commit. The last 32, since flushes commit in any order | Exact. A log that ends before that place lacks it, and a longer one has heard of the ID, so its status is this transaction's |
| A lease's reply | The log's end behind it, until the next check | It has no ID, which would cost a statement in each transaction. The place includes others' commits that still wait, so with a synchronous standby it counts [only at times](#leases-beside-a-synchronous-standby). A client that owns its backend has no check, so the barrier's look reads the place. Without any, no successor counts as having the commit |
| A health check | The transactions that have committed since the check before, and the log's ends around them. Past 256, and with no synchronous standby, the whole log | It covers other nodes and direct clients. It is one more query, and only if a transaction has ended |

A visible commit need not have waited: autovacuum commits locally. At first a check's commit therefore counted only once a listed standby had it. That forgot all commits that an unlisted receiver had acknowledged.
Now each counts, unless every WAL sender has a slot that shows it to lack the commit, or there is no sender. Counting senders against listed standbys was rejected on paper: a cascade makes the numbers match by chance.
A sender that has just gone may have acknowledged it. The node's own order to pause is left out by its ID, since it waits for no standby and is written again.
So without slots, autovacuum's commit behind a stalled link makes the node refuse a synchronous standby, as in 0.4.0.
Counting only the node's own commits was rejected on paper: an idle node would take the server that a busy one refuses, and then be its witness.

## Leases beside a synchronous standby

Their commits are on whichever standby was waited for. That need not be the one that is promoted.

| Option | Verdict |
|---|---|
| Never count them | As it was. A site that died with its primary and its synchronous standby lost rows in silence |
| Always count them | Under load, each synchronous failover would need `USE`, since the place is behind commits that still wait |
| Count a place from before the transaction | It never refuses wrongly, but misses a standby whose log ends within the transaction |
| **Count them unless those that may have been waited for answer** | Chosen. One that answers bars a candidate by itself, if it has more |

Any role sees the senders' names, their slots, and `synchronous_standby_names`. With slots that tells which hosts must answer. Without, all must, and there must be as many as senders.
So without slots, a synchronous failover under load can now need `USE` beside a second dead standby, or beside `pg_receivewal`. The options that lost were weighed on paper.

## Whether a standby is ahead

A node cannot know what other nodes have confirmed, so any commit that a standby has and the candidate lacks bars the candidate. Two tests are needed.

| Test | What it misses |
|---|---|
| The outcomes of the latest 1,024 transactions on both | A commit whose ID the candidate has given out and committed again, and an older transaction |
| The standby's log is longer than the candidate's was, and its last transaction ended at another time, or it has yet to apply that part | It cannot tell the old timeline from the new, which a standby shows late. So it counts only if the standby is past the candidate's present end, or is not streaming from it |

Lengths alone do not do. Both standbys often end in the middle of a record, past the point of the promotion.

**Cost.** An asynchronous failover that loses a confirmed row now always needs `USE` or `upstream-fenced`. Before, the last half second or more went unnoticed.
A synchronous standby is refused beside an asynchronous one that has got further, though those commits may have been confirmed to nobody, or be rollbacks. No server shows that.

**What is left.** Where commits wait for a standby, the node knows only the latest 256 commits of a check, and those of transactions that were open at the check before.
A node that starts beside a read-only old primary cannot tell autovacuum's commits there from lost rows, and takes the successor, as in 0.4.0.

## A case that stays

Case: hang-node-upgraded-beside-a-dead-host-vouches-for-no-new-node

A node that has never had a host's answer vouches for no new node. That is so after an upgrade from 0.3.1, a reload that lists a dead host, and a start by `upstream-fenced`.
Such a node has no evidence that the host has not replaced its primary. If it testified, one node's guess would become all nodes' proof, which is the bug that `Memory.Covers` was added for. One `USE` mends it for all nodes. Not changed.
