# The final check

Checks of the promises by models that wrote none of the code, newest first.

## The last check

A primary, a synchronous standby and three nodes ran under 22 kinds of overlapping fault. An independent checker, whose self-test was run first, compared every request and reply with the tables.

**No acknowledged row was lost, doubled or given a wrong ID, value, role or setting, and no refused row was stored,** with PostgreSQL 15 or 18. Each run was made once.

| Commit | Mix of faults | Runs | Faults | Attempts | Acknowledged | Uncertain | Flagged replies |
|---|---|---|---|---|---|---|---|
| `59d9d0a`, the final code | All but a hung or stalled server | 2 | 154 | 612,536 | 568,172 | 2,878 | 3 |
| `ee0c45a`, which lacks one fix | All | 2 | 183 | 752,237 | 694,440 | 3,208 | 1 |
| | Switchovers, fences, a full server, an absent standby | 2 | 72 | 325,954 | 309,076 | 268 | 0 |
| | Crashes and failovers with `synchronous_commit=off` | 2 | 94 | 282,259 | 251,836 | 4,333 | 0 |
| `24ea07b` | All, and all with TLS | 4 | 242 | 899,049 | 834,863 | 3,911 | 3 |
| `adbb1a0` | The first three, 12 backends, and 900 clients | 10 | 492 | 2,480,426 | 2,292,291 | 11,796 | 9 |

On the final code, three logins got the server's own 53300 within a second, around a switchover; what had filled the server was not established.
Of the other flagged replies, two were [a bug that is now fixed](bugs/lost-parse-left-the-old-statement.md), and ten were known issues in which a refused statement ends its session. After `adbb1a0` the checker excused most of that kind, seven of them on `ee0c45a`.
One was 08007 for a row that had not been sent, as a node left a frozen primary; it was not repeated. Up to five timeouts in a run came late, and not each was traced.
The losses among the README's known issues all took scripts of their own.

It did not check power loss, full disks, dropped packets, two-phase commit, replication connections, changes of password, login rules, budgets or real drivers.

Also on `59d9d0a`, with 15 and 18: three nodes rolled from 0.1.0 under load, with 355,367 rows acknowledged and none lost or uncertain. Of 450 comparisons with 0.1.0's settings, console and metrics,
each difference has its step in the changelog. From a clean clone `make demo` had a clean audit, and with `ee0c45a` and 18 a model followed the README's first steps without a fault.

## The check of `7498c77`

**On that commit no run gave a wrong answer, with PostgreSQL 15 or 18, and each run was made once.** On the way to it the check found
one wrong answer and one node that never recovered. Both are fixed.

**Part of it was repeated on `a7d2a2f`,** which narrows the second fix: once each, with PostgreSQL 18, and with no wrong answer. A node that lost its backends after its budget had shrunk recovered in 2 s.
The campaign (counter prepared, seed 55218, 30 faults) had a clean audit: 1,337,309 acknowledged, and 11,299 uncertain, 278 of them stored. A roll from 0.1.0 under the recorder (seed 9218) had
196,598 acknowledged, none uncertain and no failure on a new node. `make demo` from a clean clone on two cores took 35 s, with a clean audit.
Not repeated: the recorder's 18 faults and its stalls, the other campaigns, PostgreSQL 15, the comparison of settings and metrics with 0.1.0, and the quick start.

## The record on builds between them

Two models that wrote none of the code ran a primary, a synchronous standby and three nodes under faults, with 15 and 18, and checked what clients sent and got with their own checker.

| Builds | Runs | Faults | Attempts | Acknowledged rows lost, doubled or given another's ID |
|---|---|---|---|---|
| `4fda88e` | 18 | 1,005 | 2.08 million | 0 |
| `6d3eb05` to `ed3cf77` | 11 | 791 | 1,960,109 | 0 |

Seven of the last eleven flagged single replies. Most were known issues or documented. Not explained: in a switchover, one pipeline that was never sent got 08007, and one insert got only an orderly close.
The losses that these models found took scripts of their own, and are in [bugs](bugs). A roll from 0.1.0 under load lost nothing on `4fda88e` and `6d3eb05`.

## What was checked

The promises come from the project's goal, the README, [promises](../docs/promises.md) and [sessions](../docs/sessions.md). Beside the campaign,
a new throw-away *recorder* that shares no code with it kept every statement and reply, and compared them with the tables.

| Promise | How the recorder checked it |
|---|---|
| Success follows a durable commit | Each acknowledged row is there after a crash, though a quarter of the clients have `synchronous_commit` off. Nothing sent while the standby is away succeeds before it is back |
| Each acknowledged row exists once; an uncertain one is never sent again | A token in each row. Upserts append theirs |
| Returned values are the row's own; no row is stored under an old definition | ID, time and count are compared with the table, while a trigger that negates the ID comes and goes. The time lies between send and reply |
| An error goes only to its cause; any error but 08007 means that the row is absent | A constraint's error must name the client's own row. Others are listed by the fault that they fell in |
| Order, reading one's own rows, and session state | IDs rise. One row in a hundred is read back with `currval()` and two settings |
| Transactions and other inserts pass through | Audited like the rest, rollbacks included |
| An uncertain outcome ends the connection | After 08007 it runs nothing more |
| A stall, a drain or an absent standby leaves nothing uncertain; a node's loss gives others' clients no error | The same list by fault |

It had 800 clients in three protocol modes on three nodes, and a catalog of 5,000 more tables, views and functions each. Some clients cancelled, or
had a timeout of 60 ms. DDL and `ANALYZE` never stopped, and hot keys were locked for up to 8 s, once for 40. Its 18 faults: nodes killed, drained, paused for up
to 14 s and cut off; links reset; backends terminated and cancelled; a crash; stalls of 6, 7, 9 and 15 s; a table locked; and the standby away for 8 and 33 s.

## The runs

All shared 12 cores, at a load average of up to 130. The campaigns had 4,000 clients and `--rate 20000`.

| Commit | Run | Server | Seed | Faults | Acknowledged | Uncertain | Of them, stored |
|---|---|---|---|---|---|---|---|
| `7498c77` | Recorder | 18 | 180347 | 18 | 620,810 | 1,008 | 485 |
| | Recorder | 15 | 150347 | 18 | 550,405 | 1,342 | 323 |
| | Campaign: counter prepared | 18 | 55218 | 30 | 1,530,328 | 9,796 | 248 |
| | Campaign: upsert prepared, nokey unnamed | 15 | 30715 | 60 | 3,021,575 | 21,293 | 6,054 |
| `07897c5` | Recorder | 18, 15 | 180922, 150922 | 36 | 992,093 | 2,188 | 630 |
| | Campaign: upsert literal | 15 | 86615 | 30 | 1,245,926 | 17,147 | 6,499 |
| | Campaign: counter prepared | 18 | 55218 | 1 | **Failed;** see below | | |
| | Recorder: stalls of 36 s | 18 | 3636 | 2 | 64,828 | 0 | |
| | Recorder: stalls of 1 s, with `flush-silence` 2 s and `park-timeout` 1 s | 18 | 2505 | 60 | 63,465 | 0 | |
| `1628d50` | Recorder | 18, 15 | 180731, 150731 | 36 | 1,176,384 | 2,448 | 861 |
| | Campaign: upsert prepared, nokey literal | 18 | 73018 | 60 | 2,776,978 | 17,038 | 5,649 |
| | Campaign: counter unnamed, returning prepared | 15 | 41915 | 60 | 2,513,618 | 21,033 | 2,592 |
| | Recorder: stalls of 1 s, with `flush-silence` 2 s | 18 | 2504 | 60 | 248,066 | 0 | |

In the three runs of stalls alone the server timed out 104 transactions, and no row was stored twice.

## What it found

- **A client could be told an ID that was not its row's,** while the table's check kept the stamp of its first run in a flush. A trigger made just after an `ANALYZE`
  then went unnoticed: 186 of 81,772 rows on one server, and 123 of 92,685 on the other. `4ebc92f` fixes that.
- **A node could refuse every login for good,** once its budget had shrunk to the number of backends that it then lost. `18358ee` fixes that.
  It was found by reading the pool after the failed campaign, in which a node answered no login for a minute after a long partition.
  **That it caused that failure is not proved:** the run kept no log, and 12 more with that seed on the same build all got past the partition.

These remain. Neither is a wrong answer.

- A client's own cancel can still give 08007 if its row runs alone on a flush's backend, as after a wait for a lock, and the commit waits for a standby. That was seen once.
- While the standby was away, an upsert got its 53000 after up to 36 s.

## What was not checked

TLS, passwords, pipelines, `LISTEN`, partitions, row security and drivers other than pgx, under faults. Power loss, a full disk, a balancer and real networks.
A failover or lost packets together with DDL. The test suites, and any figure for speed.

## Earlier checks

### On `caa8760`

A check of the promises, by a model that had no part in rewriting the merge engine, the sessions or the pool. It did write one fix,
below, and changed three tests.

**No run gave a wrong answer, and all 37 tests of `test/faults` passed, with PostgreSQL 15 and 18.** Each run on this commit was made once.

#### What was checked

The promises come from the project's goal, the README, and [promises](../docs/promises.md), [merging](../docs/merging.md),
[sessions](../docs/sessions.md) and [backends](../docs/backends.md). The campaign's audit was new too, so a throw-away *recorder* that
shares no code with it kept its own record of every statement and reply.

| Promise | How the recorder checked it |
|---|---|
| Success follows a durable commit | Every acknowledged row is there after two crashes, though a quarter of the clients have `synchronous_commit` off. No lone insert that is sent while the synchronous standby is away succeeds before it is back |
| Each acknowledged row exists once; an uncertain one is never sent again | A token in each row, in tables with no key on it. Upserts append their token, so each is counted |
| Returned values are the row's own | ID, token and time are compared with the table, and an upsert's count with its token's place. The time lies between send and reply |
| An error goes only to its cause, and any error but 08007 means that the row is absent | Bad rows must get their own code, and a check's or a key's error their own detail. Any other error must fall in a fault that could reach that client. A duplicate or a skip needs a stored row with that key |
| Order, and reading one's own rows | A client's IDs rise. One row in a hundred is read back at once |
| Transactions and other inserts pass through | Two-row transactions, a quarter rolled back, and a table with a trigger, are audited like the rest |
| An uncertain outcome is a connection error | After 08007 the connection runs nothing more. Unless its node was killed, no row is stored whose connection closed without a word |
| A stall, a pause, a drain or an absent standby leaves nothing uncertain; a node's loss gives other nodes' clients no error | The same match of errors with faults |
| Session state follows its client | `application_name`, a custom setting and `currval()` are read with each row that is read back |

Its 800 clients used three protocol modes through three nodes, on 36 tables in a catalog of 5,000 more tables, views and functions each.
Some cancelled their statements, or had a timeout of 60 ms. All along, rows were locked for up to 8 s and DDL changed columns, triggers and
rights. It had 22 faults: nodes killed, drained, paused for up to 14 s and cut off; links reset; backends terminated and cancelled; the
primary crashed, and stalled for up to 36 s; a table locked; and the standby away for up to 37 s, also with cancels, terminations or a kill.
It caught both mutants that it was given: one resends an uncertain flush, and one leaves the commit level alone.

#### The runs

| Run | Server | Seed | Faults | Acknowledged | Uncertain | Of them, stored |
|---|---|---|---|---|---|---|
| Recorder | 18 | 18650 | 22 | 536,065 | 4,591 | 3,762 |
| Recorder | 15 | 15650 | 22 | 599,623 | 4,637 | 3,755 |
| Campaign: nokey prepared, counter literal | 18 | 61873 | 60 | 3,525,109 | 17,941 | 7,728 |
| Campaign: returning prepared, upsert unnamed | 15 | 29041 | 60 | 3,422,241 | 22,064 | 5,654 |
| Power loss: nokey, `--async-clients` | 18 | 7717 | 6 | 906,222 | 5,749 | 1,253 |
| Power loss: 20% in transactions | 15 | 8819 | 6 | 294,546 | 1,829 | 389 |

The campaigns had 4,000 clients at 30,000 rows a second, and power loss had 2,000. The load average reached 170. The recorder's merged rows
went 76,000 by COPY, 849,000 in arrays and 188,000 as statements of their own, and no node panicked.

#### What it found

A first round, from `61d1407` on, had three campaigns, a power-loss run and seven runs of the recorder, and no wrong answer either.
**It found one broken limit:** a row could wait up to 60 s for its refusal, where 30 are promised. `faffb79` fixes that; see
[changed tests](changed-tests.md#reviewed-apart-from-those-changes).

These remain. None is a wrong answer.

- **A statement that passes through can wait longer than `backend-wait`.** On a stalled server some were refused after 35 s, with 57P03.
  By reading, each of up to three backends gets 5 s for its set-up, and then a new wait begins.
- **A client's own cancel can cost it its connection.** With a synchronous standby, a few cancels in each run ended in 08007, presumably
  by meeting the commit's wait. Directly that is a success with a warning.
- **A lost backend can end a session between its statements,** when its state had not been read yet. That befell about 100 sessions in
  the two runs. The client's next row was never stored.
- By reading, a suspect row that its flight has set aside waits for that flight's flush, past `park-timeout` if the server stalls.

#### What was not checked

- TLS, passwords, pipelines, `LISTEN`, pins, partitions, row security and real drivers other than pgx, under load with faults.
- A balancer, real networks, more than three nodes, a full disk under load, and a disk that lies about its cache.
- A failover or a black hole together with DDL or long row locks: only the campaign has the first two, and only the recorder the others.
- That a given fault struck a given encoding, other than by the cut tests. That both rows of an uncertain transaction share one fate.
- How long bystanders wait. The longest was 3 s, but the machine was too busy to judge by. Nor any figure for speed.
- Any suite but `test/faults` on this commit.

### On `f7d3d0f`

**Every promise listed below held, and all 33 fault tests passed, with PostgreSQL 15 and 18.** No run failed, and none was repeated.

#### The promises

They come from the project's goal, the README, and [promises](../docs/promises.md), [merging](../docs/merging.md),
[sessions](../docs/sessions.md) and [architecture](../docs/architecture.md).

| Promise | How it was checked |
|---|---|
| Success follows a durable commit. What passes through commits at the client's own level | The audit finds every acknowledged row after crashes, promotions and power loss. `test/faults` adds stricter levels and interrupted waits for a standby |
| Each acknowledged row exists once | Tokens in tables with no key, and a counter's total |
| Returned values are the row's own | Each ID or count is compared with the table |
| An error goes only to its cause, and any error but 08007 means that the row is absent | 1% bad rows must get their own code and detail. In the campaigns, a valid row may get only a refusal that a fault explains |
| Statements run in order, a client reads its own rows, and a later insert gets a larger ID | IDs and counts must rise, and a sample of rows is read back at once |
| Transactions and unsupported statements pass through | Audited transactions: a few in each campaign, 30% in two power-loss runs, and many [under DDL](#under-ddl-and-cancels) |
| An uncertain outcome is a connection error, and is never retried | `test/faults` cuts flushes, COPYs, mixed batches and replays at every message. A retry of a committed row would show in every audit |
| Only a sent row, or a failed node or link, is uncertain. A drain leaves nothing uncertain, and a node's loss gives other nodes' clients no error | The campaign's judge matches every such outcome with a fault and the relay's record. Also `node-loss` |
| DDL does not keep rows out for ever, and a cancel or timeout gives a true outcome | The load under DDL and cancels |
| What each failure costs; a locked table leaves backends for others | `test/faults`. On a stalled database the longest wait was 30.2 s |
| Session state follows its client and reaches no other | `application_name` and `currval()` under DDL and faults; the rest by `test/sessions` |

#### The runs

One machine with 32 cores. Two campaigns went side by side, beside the fault tests, power loss or the load under DDL, at a load average
of up to 168. Each was `carpoolbench faults`, with 4,000 clients unless stated. Each form had one round, in the mode given after it.

| Server | Seed | Load | Rounds | Faults | Hit a flush | Acknowledged | Refused | Uncertain | Of them, stored |
|---|---|---|---|---|---|---|---|---|---|
| 18 | 583917 | Default | nokey unnamed, upsert simple, returning prepared | 90 | 46 | 8,628,357 | 14,648 | 44,981 | 16,482 |
| 15 | 437561 | Default | counter prepared, returning literal, nothing describe | 90 | 49 | 10,298,626 | 16,808 | 37,995 | 8,480 |
| 18 | 746203 | `--tables 100 --roles 4 --rights writer` | returning prepared, counter literal | 60 | 31 | 2,848,395 | 5,886 | 10,813 | 964 |
| 15 | 918342 | The same flags | nokey text, returning unnamed | 60 | 33 | 2,993,116 | 5,127 | 11,852 | 2,082 |
| 18 | 291864 | `--large 0.05 --large-payload 70000 --rate 8000` | returning text | 30 | 16 | 499,240 | 5,530 | 5,427 | 295 |
| 15 | 655078 | `--large 0.05 --large-payload 20000 --rate 20000` | nokey prepared | 30 | 17 | 1,072,324 | 5,417 | 9,278 | 577 |
| 18 | 864029 | `--clients 300` | nokey deallocate | 30 | 16 | 620,561 | 67 | 1,190 | 286 |
| 15 | 120795 | The same flags | returning limit | 30 | 15 | 705,767 | 343 | 909 | 319 |
| All | | | | 420 | 223 | 27,666,386 | 53,826 | 122,445 | 29,485 |

Every audit was clean and no failure was unexplained. 285,320 rows got errors of their own, and 54,320 were read back.
`test/faults`, `test/sessions` and `test/merging` each ran once with both versions, and passed.

##### Power loss

Each run was `faults power-loss --bad 0.01`, with 4,000 clients and ten cuts. Every audit was clean. Explicit transactions were left out
where `synchronous_commit` was off, as those [can be lost](#on-0aa6117).

| Server | Seed | `synchronous_commit` | Rows in transactions | Other | Acknowledged | Lost |
|---|---|---|---|---|---|---|
| 18 | 372481 | Off in the clients | None | nokey | 864,907 | 0 |
| 15 | 809136 | Off in the server | None | returning, 100 tables, 4 writer roles | 392,872 | 0 |
| 18 | 514720 | On | 30% | returning, unnamed, TLS, SCRAM | 257,524 | 0 |
| 15 | 263955 | On | 30% | nokey, 2% rows of 20 KB | 312,058 | 0 |

##### A node's loss

`faults node-loss` ran on 18, before the other runs. The other nodes' clients saw no error, the killed node's 1,334 were inserting again
within 149 ms, and the audit of 1,385,011 acknowledged rows was clean. **p99 was above the aim of 25 ms:** 27 ms before the kill, and
19 to 56 ms in the first five half seconds after it. It then stayed at 14 to 24 ms.

##### Under DDL and cancels

Since `0aa6117`, sessions repeat failed probes, hold cancels back during a backend's set-up, and count a failed set-up as a lost backend.
Rows that DDL keeps setting back are replayed, and login queries set a role's settings aside. Reading found no broken promise in these:

- Only the proxy's own queries are repeated, never a client's statement.
- A row is set back only before it is sent, or after a certain rollback. Its replay commits durably, like any other.
- The statement behind a failed set-up may still run, and its client gets 08007 if it could commit.

A throw-away load then ran for 90 s at a time through three nodes. Clients sent autocommit inserts and transactions in three protocol
modes, with 1% bad rows and some of up to 100 KB, to four tables where a second copy of a row would be stored. A tenth had a
`statement_timeout` of 40 ms. Five loops changed those tables' columns, types, rights, partitions, triggers and a sequence, and locked a table
that a function reads. Meanwhile statements were cancelled, backends terminated, and nodes killed or drained. The runs with 150 clients
added bursts of `pg_cancel_backend`, more cancels from clients, and a round trip of 2 ms to the database.

| Server | Seed | Clients | DDL commands | Backends terminated | Nodes killed, drained | Acknowledged | Certainly failed | Uncertain | Of them, stored |
|---|---|---|---|---|---|---|---|---|---|
| 18 | 48271 | 450 | 10,087 | 844 | 18, 5 | 90,687 | 71,003 | 1,617 | 78 |
| 15 | 39373 | 450 | 34,278 | 1,074 | 13, 9 | 139,835 | 80,347 | 1,474 | 83 |
| 15 | 69621 | 150 | 12,046 | 1,083 | 14, 11 | 21,533 | 33,916 | 696 | 82 |
| 18 | 16807 | 150 | 30,356 | 1,135 | 15, 8 | 24,595 | 35,282 | 625 | 95 |

**Every acknowledged row was there once with its own ID, no row that had certainly failed was there, and none was there twice.**
Most failures were 57014, from timeouts and cancels. After each run the audit found all 16 wrong outcomes that were then planted.

- No transaction saw another client's `application_name`. `currval()` was right 7,531 times and never wrong, but six times failed with
  55000. sessions.md allows that after a failed probe; the six were not traced to one.
- Coverage counters show repeated probes and replays after spoilt studies in all four runs. They show replays after spoilt flushes,
  held-back cancels and failed set-ups in three each.

No existing test was made less strict; see [changed tests](changed-tests.md#changed-after-0aa6117).

#### What was not checked

- **A disk that lies about its cache, a balancer, real networks between machines, and drivers' resending** (`test/drivers` was not run).
- **TLS and passwords** under any fault but power loss. **Pipelines, wide RETURNING lists, `LISTEN` and most kinds of pin** under faults.
- **DDL together with** a crash of the primary, power loss, upserts or very many tables. So the durability of a set-back row's replay rests on reading.
- **That a fault explains each error under DDL.** That load has an audit but no judge.
- **Which paths the campaigns reached.** They had no coverage counters this time. Nor is it shown that a given fault struck a given path.
- **A role's own timeouts and search path at login,** other than by the suites.
- **Some codes in promises.md.** The first check found that `test/faults` accepted any error for an unsent row where 53000 or 08001 is
  promised. That was not looked at again.
- **Large rows at saturation in a campaign, `--fill-disk` at 4,000 clients, and the README's figures for speed.**

### On `0aa6117`

Every promise held, and all 33 fault tests passed, on 15 and 18. Two power-loss runs failed their audit on a documented limit, below.
Each campaign ran once, three side by side on 32 cores, at a load average of up to 131. Those marked † had coverage counters.

| Server | Seed | Load | Rounds | Faults | Hit a flush | Acknowledged | Refused | Uncertain | Of them, stored |
|---|---|---|---|---|---|---|---|---|---|
| 18 | 907311 | Default | nokey prepared, counter literal, returning unnamed | 90 | 48 | 12,528,487 | 10,633 | 39,063 | 9,653 |
| 15 | 825647 | Default † | upsert simple, nothing text, returning describe | 90 | 49 | 9,568,704 | 14,079 | 43,461 | 19,922 |
| 18 | 362958 | `--tables 100 --roles 4 --rights writer` † | nokey prepared, returning text | 60 | 32 | 3,239,719 | 9,486 | 13,672 | 1,342 |
| 15 | 493172 | The same flags | counter unnamed, nokey prepared | 60 | 33 | 2,786,397 | 9,362 | 13,416 | 1,234 |
| 18 | 174406 | `--clients 300` † | returning prepared, nokey unnamed | 60 | 29 | 2,751,401 | 829 | 2,465 | 974 |
| 15 | 618835 | The same flags † | nokey prepared, counter literal | 60 | 33 | 2,284,902 | 615 | 1,948 | 462 |
| 18 | 781294 | `--large 0.05 --large-payload 70000 --rate 8000` † | nokey prepared, returning unnamed | 60 | 35 | 1,062,326 | 10,078 | 12,372 | 1,020 |
| 15 | 950462 | The same flags | nokey text | 30 | 18 | 515,243 | 4,395 | 6,476 | 142 |
| 15 | 136570 | `--large 0.05 --large-payload 20000 --rate 20000` † | returning prepared, upsert literal | 60 | 33 | 2,007,033 | 8,960 | 15,823 | 4,237 |
| 18 | 307719 | The same flags | nokey prepared | 30 | 18 | 1,110,196 | 2,330 | 6,033 | 167 |
| All | | | | 600 | 328 | 37,854,408 | 70,767 | 154,729 | 39,153 |

Every audit was clean and no failure was unexplained. 391,295 rows got errors of their own, and 74,833 were read back. Coverage showed COPY,
late preludes, overlapping and mixed batches, probes that share a COMMIT's Sync, and the line for large rows. `node-loss` gave no error
elsewhere, 1,334 clients back within 151 ms, and a clean audit of 1,384,953 rows; p99 was 14.5 ms before the kill and 13 to 24 ms after it.

Power loss, with 4,000 clients:

| Server | Seed | `synchronous_commit` | Rows in transactions | Other | Cuts | Acknowledged | Lost |
|---|---|---|---|---|---|---|---|
| 18 | 698120 | Off in the clients | None | nokey | 10 | 1,608,593 | 0 |
| 15 | 125983 | Off in the server | None | returning, 100 tables, 4 writer roles | 10 | 511,243 | 0 |
| 18 | 412669 | On | 20% | nokey † | 10 | 402,894 | 0 |
| 15 | 873054 | On | 20% | returning, unnamed, TLS, SCRAM | 10 | 431,460 | 0 |
| 18 | 559021 | Off in the clients | 5% | nokey | 6 | 623,125 | **255** |
| 15 | 240786 | Off in the server | 5% | returning, TLS, SCRAM | 6 | 678,391 | **354** |

The last two ran first, and failed: **explicit transactions with `synchronous_commit=off` can be lost,** as they can without the proxy.
promises.md says so, and the README now does, but the audit does not make that exception. Both were run once more with a throw-away audit
that sorts every lost row, and lost 327 and 85, all in explicit transactions. The first, with 64 direct clients and two cuts, lost 142 rows
in transactions and 2,534 outside them.

### On `fcde509`

Two campaigns of 30 faults ran on 18 with 4,000 clients: the default (`--seed 730419`, nokey), and 100 tables with 4 writer roles
(`--seed 284651`, returning; mixed batches not counted). In that order, 16 and 17 faults hit a flush; 2,629,434 and 1,399,892 rows were
acknowledged, 4,301 and 3,353 refused, and 11,925 and 5,640 uncertain (3,986 and 901 of them stored). Both audits were clean and no failure
was unexplained. No test suite was run. By reading, the last three commits kept the rule for uncertain flushes. One harmless difference:
function bodies that together name over 8,192 objects no longer overflow a reach's unused list of them, which could mark its effects unknown.

### On `6131a8c`

Every promise held, and all 32 fault tests passed, on 15 and 18. Each campaign had 4,000 clients and ran once, up to five side by side
on 32 cores, at a load average of up to 200. All but the first two used a throw-away copy of the campaign with more flags.

| Server | Campaign | Faults | Hit a flush | Acknowledged | Refused | Uncertain | Of them, stored |
|---|---|---|---|---|---|---|---|
| 18 | `--seed 518203`; nokey, counter, returning | 90 | 50 | 17,956,357 | 15,332 | 45,179 | 9,436 |
| 15 | `--seed 641870`; upsert, counter, nothing | 90 | 49 | 12,472,952 | 12,899 | 40,902 | 9,791 |
| 18 | Clients on TLS; returning, counter | 60 | 31 | 9,367,175 | 11,840 | 24,486 | 7,171 |
| 18 | Clients on TLS, 100 tables, 4 roles; nokey, returning | 60 | 33 | 2,590,738 | 11,917 | 14,219 | 2,049 |
| 15 | 100 tables, 4 roles; counter, nothing | 60 | 32 | 2,231,666 | 9,354 | 16,270 | 900 |
| 18 | 9 tables, 3 roles, `--max-insert-forms 31`; upsert, nokey | 60 | 34 | 5,993,495 | 11,059 | 13,825 | 3,034 |
| 18 | 40 tables, 3 roles, the same flag; nokey, returning | 60 | 22 | 1,915,495 | 11,288 | 10,177 | 580 |
| 15 | The same; counter, upsert | 60 | 24 | 1,547,663 | 9,807 | 13,398 | 271 |
| 18 | Pauses inside a COPY, and drains; nokey, returning | 30 | 0 | 7,096,557 | 12,641 | 0 | 0 |
| 15 | The same; returning | 15 | 0 | 3,676,027 | 6,318 | 0 | 0 |
| All |  | 585 | 275 | 64,848,125 | 112,455 | 178,456 | 33,232 |

Every audit was clean and no failure was unexplained.

- **Power loss,** six runs with `synchronous_commit=off` (two with TLS, three with 40 or 100 tables, one with pipelines of four): over 48
  cuts, all 3,046,702 acknowledged rows were there once. 51,907 were uncertain, and 5,129 of those stored.
- **A node's loss,** beside a test suite: no error elsewhere, 1,334 clients back within 291 ms, and a clean audit of 1,384,777 rows. p99 was
  86 ms before the kill and never under 40 ms after it, so the aim of 25 ms was not shown.
- **Reached:** over 2,500 docked clients before 58 of the first TLS campaign's 60 faults and all but one of the COPY campaigns', and up to
  3,874 under power loss; 338,792 mixed flushes with 100 and 9 tables; and, by coverage, the memory of recent keys, stripes and late preludes.
- **A wrong guess:** `--max-insert-forms 31` does not by itself force mixing. With 120 forms nearly all rows went unmerged as rare,
  presumably because evicted forms count as new. So the runs with 40 tables mostly test replays.
- **A node paused inside a COPY.** At `932a93b`, `TestNodePausedBetweenRoundsOfCopy/pg18` once gave 08007: a node that woke wrote its rows
  into a transaction that the server had ended. `0414875` sends no rows after a prelude older than 500 ms. The test then passed ten times of
  ten on each version, on 2 busy cores, and 36 pauses of 0.1 to 6.5 s at a prelude's end left no row uncertain.
- **A window remains** between the test of the prelude's age and the write of the rows, and no test of the clock can close it. A build that
  sleeps 6 s there left exactly those three batches uncertain: 466 rows, none stored, and a clean audit. That breaks no promise. By
  reading, the test as it then was could fail there, if the prelude's replies also overtook the relay's freeze.

### The repeats of the first check

The first check had one failure. It was repeated on `7268f41`, which answers that, and on `54035e8` and `9f5545e`, which amend the fix.
In all three repeats every promise held and every fault test passed. None of the four tested power loss or TLS.

On each commit, `go test -count=1 ./test/faults` (with 15 and 18 installed) and
`bin/carpoolbench faults --clients 4000 --faults 60 --forms nokey,counter` ran side by side, once each, on one machine
with 32 cores. On `9f5545e` the fault tests ran as part of CI, and the campaign was held to 16 cores.

| Commit | Fault tests | Seed | Faults | Hit a flush | Acknowledged | Own errors | Refused | Uncertain | Of them, stored |
|---|---|---|---|---|---|---|---|---|---|
| `9f5545e` | 27 of 27 | 831467 | 60 | 35 | 5,446,580 | 55,043 | 8,391 | 25,220 | 2,730 |
| `54035e8` | 26 of 26 | 270953 | 60 | 33 | 12,840,309 | 129,988 | 8,076 | 32,635 | 6,161 |
| `7268f41` | 26 of 26 | 614207 | 60 | 33 | 5,683,500 | 57,396 | 12,125 | 27,027 | 7,159 |

Every audit was clean and no failure was unexplained. The `returning` and `upsert` campaigns were not repeated.
The case that `54035e8` is for, a client that stops reading
during a replay, was not tested by itself.

Two throw-away tests looked for the failure's cause, once on each commit:

| Test | Before the fix (`eea30dd`) | After (`7268f41`) |
|---|---|---|
| `TestFloodOnOneTableHurtsNoOther`, sleeping 2 s after the lock | Passed, though it was expected to fail | Passed |
| Lock a table, send it 40 rows of 70 KB, which must be replayed, then use other tables | **Failed** with the same 53300; 8 backends waited for the lock | Passed; 6 waited, and the others were served in 57 ms |

The second, which also passed on `54035e8`, confirms the mechanism and the fix.
The first shows that waiting longer does not bring the failure about, so the flood test catches it only by chance.
The second's case is now a committed test, `TestReplaysOnLockedTableLeaveRoomForOthers`. It passed on `9f5545e`;
this check did not run it without the fix.

Reading the fix found no leak or hang. In the second test, 20 clients left while they waited, and a new lock again found all
6 turns in use. Two limits remain, from reading alone: two locked tables can take every replay backend, as
[merging.md](../docs/merging.md) says, and rows replayed because their form is rare take no turn unless the form
has been planned, so one table's can too. On `9f5545e` a row counts as replayed before it has its turn, even if it then
stops waiting and never runs.

### The first check

On `9e6625e` the five promises of correctness held, but one fault test failed: a locked table kept another table's bad row from
being replayed.

One machine with 32 cores, shared with other work; the load average was about 90 during the first two campaigns. Each
campaign was `bin/carpoolbench faults --clients 4000` with the flags below, run once. They took 5 minutes in all.

| PostgreSQL | Flags | Faults | Hit a flush | Acknowledged | Uncertain | Of them, stored |
|---|---|---|---|---|---|---|
| 18 | `--seed 738291 --faults 90 --forms nokey,counter,returning --modes prepared,unnamed,literal` | 90 | 54 | 15,890,241 | 48,507 | 14,444 |
| 15 | `--seed 460517 --forms nokey --modes simple` | 30 | 14 | 4,937,555 | 13,526 | 5,566 |
| 18 | `--seed 905113 --forms upsert --modes text` | 30 | 18 | 6,352,418 | 17,604 | 6,830 |
| All | | 150 | 86 | 27,180,214 | 79,637 | 26,840 |

Every audit was clean and no failure was unexplained. 276,574 rows got errors of their own, 17,550 were refused, and 52,787
were read back. The audit's own tests, which plant 25 kinds of wrong outcome, passed.

`go test -count=1 ./test/faults` ran once, with 15 and 18 installed: 25 tests passed and one failed.

#### The failure

`TestFloodOnOneTableHurtsNoOther` floods one table from 500 clients, with 1% bad rows, and then locks it. A good row for a
second table still merged. The next, a bad row for a third, waited 30 s and got this in place of its own 23502:

    53300: no database connection became free in the proxy within 30s

The test is right, and was not run again. The likely cause, from reading alone: the locked table's bad rows are replayed,
wait for the lock on their backends, and take all eight that replays may have. Other tables' rows that need a replay are
then refused until the lock ends. The refusal says truly that nothing ran, but that client would not have got it alone.
