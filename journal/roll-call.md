# The primary: call the roll

**Problem.** A node guessed which server was the primary, from timelines, the dates of promotions, seals of empty transactions and a [list on disk](primary-on-disk.md).
Three callers picked one, each by its own rules, and each fix added a guess. Three cases of loss stayed open. A script that stops, promotes and rebuilds three real servers by lot
(`test/known/timed/loss-drawn-failovers-never-confirm-on-a-replaced-primary.py`) made 66b5a6c3 confirm a row on the wrong one in 13 of 16 runs of 40 steps.

A promotion leaves no trace on the old primary. libpq asks a server only whether it takes writes, and trusts others to fence. With no lock service to ask, silence has to count against a server.

## What was built

One pure function, `Choose`, takes the node's memory and a report of each host. [backends.md](../docs/failover.md#finding-the-primary) has its rules.
Dates of promotions, seals, the wait for recoveries, both lists on disk and the need for `pg_monitor` are gone.

| The same 16 seeds, one node, PostgreSQL 18, a busy machine | Runs with a row on the wrong server | Steps of 640 after which a row was confirmed |
|---|---|---|
| 66b5a6c3 | 13 | Not comparable, since a run stops at its first wrong row |
| The roll call, and nobody answers it | 0 | 115 |
| The roll call, and an operator who sends `USE` when asked (156 times) | 0 | 438 |

Both rows of the roll call are from before the reader's finds below, which only made it stricter. That is the price: these runs nearly always have a host down, or two that take writes, and have no second node. A lone node, or a primary, that restarts beside a dead host needs the operator or `upstream-fenced`. A listed drill stops all writes.

## A peer's word

| Option | Outcome |
|---|---|
| No witnesses | The first trial. Each new pod beside a dead standby needs a person |
| Ask peers on their client port, as for cancels | Rejected on paper. It needs a shared secret and a new message, the addresses come from the database anyway, and an answer can be stale on arrival |
| A mark in the `application_name` of the census | It has one of its 63 bytes left |
| **An advisory lock on the primary, keyed by the list of hosts** | Chosen. It ends with that server's run and with the node's backend. The server tells which role holds it. Another list is another key |

[The earlier objection](primary-on-disk.md) was that a node would meet only peers that had erred too. It fell once no node takes a server without evidence. A node that has its primary only by `upstream-fenced`,
or has been given further hosts by a reload, holds the lock only once those have answered.

## What the model found

`model_test.go` has three servers and three nodes, and a roll call there takes time, so that things happen in the middle of it. It also runs eight versions that each lack a rule, and must catch them all. CI plays 1,500 seeds, and 60,000 passed once.

| Wrong guess | What happened | Rule now |
|---|---|---|
| A host's answer counts if it was asked after the candidate had started | Seed 29: one standby answered, then took over, and the other was promoted for a drill. The node took the drill | The others are asked again once the candidate has answered. That needs no clock, and replaced two special second tries at the old primary |
| A promotion is watched if no two sightings are 10 s apart | Only past 1,000 seeds: a node saw a drill begin, was away for 9 s, and took it | The 10 s count from the last answer as a standby |
| Whatever else takes writes when a peer's word is taken is an old primary | Only past 20,000 seeds: the witnessed server failed, and its successor answered, within one roll call | It is dismissed only once the primary has answered after it |
| The answers of one roll call show one moment | A failover and a rebuild both fell between two answers | None. The model now assumes that a rebuild takes longer than `connect-timeout` |

Writing down the model's assumptions found two more. A standby that a paused node had seen long ago would have passed for a watched promotion, so a sighting counts for 10 s.
And a host on a lower timeline is not always an old primary, since without an archive a stale standby draws a number that has been used. So a host is ignored only in the run that was seen beside the working primary.

## What a reader who had not written it found

A model that was asked to break it did so in these ways, on real servers.

| Trigger | Cause | Now |
|---|---|---|
| A second failover, to a standby that had been ahead at the first and never followed | Positions on two branches were compared. Its timeline was even the next number | A standby counts as following only if it has kept pace with the primary. The seeded model then found the same for a node that had missed a failover in between, so the timeline must be the next too. Otherwise the operator decides, and all clients are ended |
| A restored primary is refused, and then its log grows past its standby's | The objection was not remembered | It holds for that run |
| With `upstream-fenced`, a drill that the node had seen was taken at the primary's restart | The promise counted even after it had been seen broken | It does not |
| A node with a shorter list, or `upstream-fenced`, took a restored primary and then vouched for it | A witness outranked a standby that was ahead | Only one on an older timeline |
| A restore that the node saw in recovery was taken, though its standby was far ahead | The fix for the second row had excused any promoted server | Only one at another host, with all commits |
| The true primary is unlisted, and its standby still shows the old timeline | A standby's control file is minutes behind, and nothing else tells a role without rights | A condition in the manual. So are a promotion in a `PAUSE`, and one of the standby that commits need, which must count as failovers |

## A crash looks like a restore

A client stayed connected when the primary came back from a snapshot of a moment before its commit. No query tells that from a crash.

| Option | Outcome |
|---|---|
| Each commit reports its place in the log | Costs every request, and misses readers. Not tried |
| End all clients at each crash | Exact, also for a copy that has been worked on. Ends idle clients for nothing |
| **End those answered since the last check that the server has,** as at a failover | Chosen |

Its first form ended clients for the errors that they got during the outage, so only replies that show data count now. It also ended 96 to 151 clients in a round of the fault campaign.
With a sole synchronous standby, nobody is ended now if the primary has recovered all that this had received while it was down. Its position afterwards would not do, since it soon has the new run's log.
Treating that reading as one more check still ended 6 clients under the race detector, whose replies had left the node late.
Keeping only the latest reading let a slow answer, which had the new run's log, replace a good one. That may be why one node ended 73 and 130 clients in two campaigns on a full machine. All readings are now kept.
A node that gets none before the standby streams again still cannot tell.
What is left is a copy that was worked on beside the running primary, got ahead of it, and crashed. Only a seal could show that.
So is a listed standby that is not the synchronous one: without `pg_monitor`, neither server tells who streams from whom.
Either could be closed by ending clients at every crash, or at every synchronous failover, as direct ones are ended. That seemed too dear at first. [evidence-for-staying](evidence-for-staying.md) closes both.

## A killed node's statement

A backend notices a dead node by `client_connection_check_interval`. Lists of cancel keys on disk covered clients that had raised it, but not for a node with an empty disk. A longer value is now refused, at login and wherever the proof sees it.
Code that cannot be read can still raise it. Nothing on the server tells such a backend from a direct client's, so [a pause waits for both](orphans.md).

## Looking at standbys

Each node logged in at each standby every 2 s, which is 50 logins a second from 100 nodes. From seven nodes on, a node keeps its connection there, for so long that all together log in about three times a second.
A promotion shows on that connection as soon. An address that passes to another machine shows only at the next login. I did not measure the standby's CPU.

A node also looks as soon as a new standby attaches to the primary. Until it has seen that one follow, a failover to it needs `USE`.

## Left out

A shared disk that returns to a host which the node has left needs `USE`, even with `upstream-fenced`. It looks the same as a stale copy that has got ahead, and in a trial a false `upstream-fenced` lost rows there.
