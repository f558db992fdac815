# Checking the promises, with reads, plans and backends shared

A model that wrote none of the product recorded what clients sent and got while nodes, links and servers failed, and checked that record against [the list of promises](promises.md).
Its program grew from that of [the last check](final-check.md). It shares no code with the project, and is not in this repository.

## The method

A run has a primary, a synchronous standby, three nodes and 130 to 250 clients. Rounds of one to three overlapping faults follow each other. Every write has a token, so the tables show what became of it.
A fault excuses only the errors that the manual gives for it and that a direct connection could meet. Meanwhile a direct session replaces functions, views and policies, adds overloads and namesake tables, and revokes rights.
Each answer shows which definition it has met, and must be one that held at some moment of its request.

Our first runs had all kinds of client at once. On six cores that merged 600 reads in 100 s, which shows little. So each load now aims at one mechanism, and fails if the nodes' metrics say that it was not used.

| Load | Its clients |
|---|---|
| `reads` | Write and read their tenant's rows under row security, and prepare statements anew behind each migration |
| `solo` | Insert under a trigger that reads `now()` and the transaction's ID |
| `touch` | Update, upsert, skip and delete by key under such triggers, beside direct rivals with asynchronous commits |
| `styles` | Differ in zone, style and path at login, on 24 backends a node. Some take local roles, and some are mapped |
| `writes` | Send every kind of merged write, with two-phase commits, a second cluster and a standby upstream |
| `all` | All of those but `touch`, and clients with their own backend |

Reads merged from 2 under way, where the default is 16. Three earlier runs and one with 300 readers had the default.

## Can it fail?

It found all 114 kinds of damage that we planted in tables and records, 44 of them for the new checks. We also broke a scratch copy of the product:

| Planted in the node | Reported |
|---|---|
| Reads of unlike settings share a convoy | P182: 59,151 rows of another tenant |
| Any shared plan counts as new | P183: 75 answers missed an overload or a table |
| All rows flush in UTC | P185: 498 wrong times |
| A lent backend's reset is not completed | P186: 8 wrong answers |
| A revoked member is not ended | P187: 415 requests |
| Nobody is ended at a failover | P191: 759 answers to clients that had seen a lost commit |
| `upstream-fenced`, with no fence | P192, and P1: 8,305 lost inserts |
| A new node ignores `PAUSE ALL NODES` | P193: a commit through each such node |

The last was missed at first, since a killed node's clients had all gone to the others. Now one writes through each node that starts in a pause.
The second was missed by four runs with only the look's verdict blinded. The node also judges the look's row, so we take it that those builds were still right.

## What it found

In about 50 runs on earlier builds, with 2.7 million attempts and 1,300 faults, no row was lost, doubled or shown to another tenant.

| Finding | Outcome |
|---|---|
| A statement that was sent again after DDL got a false 26000, about once a second | Fixed |
| A mapped client that logged in while the primary failed stayed its own role, in silence | Fixed |
| Mapped clients got 57P03 at once in an outage, where others wait | Fixed |
| On lent backends, 1 to 2% of attempts got 40001 under a migration a second | Lending now rests after one. **Still a known issue** |
| A cancelled or lost check of a lent backend gives 40001 | It is tried twice. Still a known issue |
| `RESET search_path` early in a lent transaction gives 40001 | Not fixed; the manual says so |
| A mapped client's insert was stored, though sent 26 ms after its `REVOKE`. By the code, a flush tests memberships before it waits for its backend | **Not fixed;** the promise is now a second |
| Merged writers are ended if the standby has restarted, or has only just begun to follow | By design; the promise was narrowed |
| A client that `KILL` or a failover ends can get a reset after 5 s; a cancelled login gets 57P03 | The manual says so |
| Four changes from 0.3.1 had no upgrade step | Added |

## Changes to the judges

| Change | Reason |
|---|---|
| Stricter: 08007 after a client's own cancel, and a write on a promoted standby, are violations | The manual no longer allows them |
| Stricter: nodes start anew while only an old primary answers. A node that asks for `USE` 15 s after all hosts answer is a violation | P192 |
| Of two links on which a row was last, the later sending counts | A row that is sent again was judged by whichever link closed last |
| 08006 is allowed for a read, or a write whose commit the node held back, that was last on a lost link | The node now sends its own Syncs and blocks. The row must still be absent |
| An 08006 under a cut is not held against what the relay saw | The relay drops what it has not read. The row must still be absent |
| For a client that keeps a backend, faults count from its previous request | A reply can arrive after the fault that took its backend |
| A reset is allowed behind a Flush, or 5 s after `KILL` or a failover; 57P03 for a cancelled login; 57P01 for a transaction that a pause held at its first statement until a drain | errors.md has each, and directly the connection ends too |
| A revoked member may end as after `KILL` | The manual says only that it is ended |
| A count of 0 under a `now()` trigger may rest on a commit that is then lost, but its client must be ended | It shares no commit, so P119 does not apply, and directly it is the same |
| The campaign's own DDL commits synchronously, and its wait for the nodes to find a primary is bounded | It had lost an acknowledged grant, and had kept the standby away for 75 s |
| The nodes have `pg_backend_pid` in `plain-functions`, and the standby has a slot | The changelog's steps |
| The 40001s, the second after a `REVOKE` and the ended writers above are counted as known limits | The manual states each. The counts are below |
