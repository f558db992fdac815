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

Reads merged from 2 under way, where the default is 16. One earlier run, with 300 readers, merged them at the default.

## On the last build

`9d196d71`, with seeds that no earlier run had: 24 runs of 35 or 65 s, 435,032 attempted rows and 394 faults. Two ran at a time on six cores that other work also used, so the rates were low.
**No row was lost, doubled or shown to another tenant, and no answer was wrong.** Three requests that were to fail anyway got a wrong error code, so 22 runs were clean and two were not.

| Load | PostgreSQL | Seeds | Attempts | Uncertain | Faults | Violations |
|---|---|---|---|---|---|---|
| `reads` | 15 | 5001, 5101 | 19,592 | 696 | 27 | 0 |
| `reads` | 18 | 5051, 5151 | 17,734 | 484 | 36 | 0 |
| `solo` | 15 | 5002, 5102 | 15,533 | 1,161 | 31 | 0 |
| `solo` | 18 | 5052, 5152 | 37,436 | 1,830 | 41 | 0 |
| `touch` | 15 | 5006, 5106 | 49,718 | 1,428 | 37 | 0 |
| `touch` | 18 | 5056, 5156 | 58,201 | 1,087 | 39 | 0 |
| `styles` | 15 | 5003, 5103 | 6,452 | 223 | 32 | 0 |
| `styles` | 18 | 5053, 5153 | 7,831 | 126 | 34 | 1 |
| `writes` | 15 | 5004, 5104 | 80,652 | 656 | 14 | 0 |
| `writes` | 18 | 5054, 5154 | 88,712 | 951 | 26 | 0 |
| `all` | 15 | 5005, 5105 | 14,969 | 1,035 | 35 | 0 |
| `all` | 18 | 5055, 5155 | 38,202 | 463 | 42 | 2 |

Seed 5051 ran twice. In its first run another program had one node's port for some seconds, which was all that it reported, and it is left out.

By the metrics, 40,609 reads merged, 8,144 leases were lent, 26,619 statements used others' plans, 971 were sent again, and 16,436 rows went solo. By the tables, 44,839 rows shared a transaction, and 274 did so with another zone, style or path.
189 sessions saw a commit that a failover or crash then lost, and none of them got a further answer. No row reached an old primary in 24 returns, and none committed in 18 pauses of all nodes.

| Open | Times | Cause |
|---|---|---|
| A client that is being ended gets 57014 in place of 57P01 | 2 | By the code, the check of a lent backend takes any ending for a cancel. One was a `KILL`; we take the other for a revoked member |
| A login of a role in `own-backend` that waits through a failover gets 28000 | 1 | The failover had lost commits, and the message is the one for a restored server |
| Such a login gets 53300 | 1 here, counted as a limit | In an earlier run the cap was 1, a second after the node's start |
| An upgraded node's older process ends its clients | Once, on `c8d3b536` | It reads the config file 0.1 s after the newest has, and the file had turned invalid in between. That breaks P102 |

These stated limits were met too. A direct connection would not give the first four.

| Limit | Times |
|---|---|
| 40001 on a lent backend while a function is replaced | 163 |
| A refused `SET` ends its session | 11 |
| 40001 for unproved code that has waited | 1 |
| `currval()` has forgotten its value | 1 |
| A merged writer is ended, since the standby had restarted or was new | 33 |

### Checks for each promise

P1 566,512; P2 310,766; P3 193,932; P4 193,932; P5 3,373; P6 6,233; P7 319,444; P8 335,183; P9 1,262; P10 66,848;
P11 16,279; P12 516,633; P13 235,775; P14 778,408; P16 10,171; P17 319,444; P18 14,813; P19 13,583; P20 5,468; P21 17,207;
P26 117,503; P29 7,172; P31 203,616; P34 413,903; P35 335,183; P36 662; P38 30,451; P39 5,884; P40 210,526; P41 211,985;
P44 641; P48 7,765; P49 27,372; P52 211,029; P65 310; P66 394; P79 12; P100 90; P102 7; P103 671;
P107 50,080; P108 72; P109 394; P118 105,847; P119 23,547; P121 15,940; P123 62,947; P124 245; P125 81,168; P127 30,599;
P128 8,418; P129 25,200; P130 1,069; P131 62,930; P133 21,388; P135 8; P140 46; P144 103,746; P145 106,481; P147 5,159;
P148 3,583; P149 11,034; P152 597; P153 6; P156 9; P182 5,680,059; P183 39,993; P184 20,772; P185 12,369; P186 2,904;
P187 7,249; P188 13,098; P189 420; P190 123,597; P191 3,011; P192 37; P193 95,337.

P16 counts only prepared transactions. The servers ran with `fsync = off` and only processes crashed, so durability was tested against the standby, and not against a disk.

### What no record checks

P15, P23, P27, P28, P30, P33, P42, P50, P67, P68, P69, P70, P71, P74, P75, P76, P78, P104, P110, P111, P114, P116, P117, P120, P122, P126, P132, P134, P136, P137, P139, P141, P142, P143, P146, P150, P151, P154, P155, P157, P158, P159, P160, P161, P162, P163, P164, P165, P166, P167, P168, P169, P170, P171, P172, P173, P174, P175, P176, P177, P178, P179, P180, P181, P194, P195.

Most concern waits, logins, tools, memory or which statements merge, which only the project's own tests cover. P159 was judged only in the self-test. Of P187, an ending within a second was checked, but not its rules for other roles.
TLS, dropped packets, faults that outlast the timeouts, and a load that excuses almost nothing ran only on earlier builds, two or three times each. No run had more than one standby, three nodes or one machine.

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

In over 50 runs on earlier builds, with over 2.7 million attempts and 1,300 faults, no row was lost, doubled or shown to another tenant.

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
| The 40001s, the second after a `REVOKE`, the ended writers and a login past the cap on pins are counted as limits, and fail only a strict run | The manual states each, some only since these runs |
