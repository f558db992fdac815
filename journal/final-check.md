# The final check

A last check of the promises, by a model that wrote none of the code or tests. The current result is for commit `0aa6117`.
[Earlier checks](#earlier-checks) follow it.

**Every promise listed below held, and all 33 fault tests passed, with PostgreSQL 15 and 18.** Two power-loss runs failed their audit
on a documented limit: [explicit transactions with `synchronous_commit=off`](#power-loss) can be lost, as they can without the proxy.

## The promises

They come from the project's goal, the README, and [promises](../docs/promises.md), [merging](../docs/merging.md) and
[architecture](../docs/architecture.md).

| Promise | How it was checked | Result |
|---|---|---|
| Success follows a durable commit | The audit finds every acknowledged row after crashes, promotions and power loss. `test/faults` adds stricter levels and interrupted waits for a standby | Held for inserts that may merge. What passes through commits at the client's own level |
| Each acknowledged row exists once | Tokens in a table with no key, and a counter's total | Held, with the same limit |
| Returned values are the row's own | Each ID or count is compared with the table, and each stored column with what was sent | Held |
| An error goes only to its cause, whose row is absent; batch mates succeed | 1% bad rows must get their own code and detail. A valid row may get only a refusal that a fault explains | Held |
| Statements run in order, a client reads its own rows, and a later insert gets a larger ID | IDs and counts must rise. One row in 500 is read back at once | Held |
| Transactions and unsupported statements pass through | One row in 1,000 goes between BEGIN and COMMIT and is audited, and one in five in two power-loss runs. `test/merging` checks what merges, without faults | Held |
| An uncertain outcome is a connection error, and is never retried | Flushes, COPYs, mixed batches and replays are cut at every message, and a relay notes any second sending. A retry of a committed row would show in the audit | Held |
| Only a sent row, or a failed node or link, is uncertain | The judge matches every such outcome with a fault and the relay's record | Held |
| A drain leaves nothing uncertain, and a pause of up to 1.5 s costs only time | The judge | Held |
| A node's loss gives other nodes' clients no error | The judge, and [`node-loss`](#a-nodes-loss) | Held |
| All of these hold for COPY, overlapping and mixed batches, and large rows | The same audit and judge, [with evidence of use](#what-the-runs-reached) | Held |
| What each failure costs; a locked table leaves backends for others | The tests that promises.md names, all of which exist. On a stalled database the longest wait was 30.0 s | Held |
| Session state follows its client and reaches no other | `test/sessions`, without the campaign's faults | Passed |

## The runs

One machine with 32 cores. Three campaigns went side by side, at first beside `test/faults`, at a load average of up to 131. Each was
`carpoolbench faults`, run once, with 4,000 clients unless stated. Each form had one round, in the mode given after it. In those marked †,
the proxy was built with coverage counters.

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

Every audit was clean and no failure was unexplained. 391,295 rows got errors of their own, and 74,833 were read back.
`test/faults`, `test/sessions`, `test/merging` and the audit's own tests each ran once, and passed.

### Power loss

Each run was `faults power-loss --bad 0.01` with 4,000 clients.

| Server | Seed | `synchronous_commit` | Rows in transactions | Other | Cuts | Acknowledged | Lost |
|---|---|---|---|---|---|---|---|
| 18 | 698120 | Off in the clients | None | nokey | 10 | 1,608,593 | 0 |
| 15 | 125983 | Off in the server | None | returning, 100 tables, 4 writer roles | 10 | 511,243 | 0 |
| 18 | 412669 | On | 20% | nokey † | 10 | 402,894 | 0 |
| 15 | 873054 | On | 20% | returning, unnamed, TLS, SCRAM | 10 | 431,460 | 0 |
| 18 | 559021 | Off in the clients | 5% | nokey | 6 | 623,125 | **255** |
| 15 | 240786 | Off in the server | 5% | returning, TLS, SCRAM | 6 | 678,391 | **354** |

The last two ran first, and failed. They ask for more than promises.md gives: "Statements that pass through commit at the client's own
level". The audit does not make that exception. The first four runs then took the two settings apart, and their audits were clean.

- The six lost rows that the two reports name had all been sent between BEGIN and COMMIT. The records of the rest were not kept.
- Both were run once more, with a throw-away audit that sorts every lost row. They lost 327 and 85, **all in explicit transactions**.
- The first, with 64 direct clients and two cuts, lost 142 rows in transactions and 2,534 outside them.

At that commit the README's short list of promises did not mention the limit. It now does.

### A node's loss

`faults node-loss` ran once on 18, with no other run beside it. The other nodes' clients saw no error, the killed node's 1,334 were
inserting again within 151 ms, and the audit of 1,384,953 acknowledged rows was clean. p99 was 14.5 ms before the kill, and 13 to 24 ms
in every half second after it.

### What the runs reached

| Path | Coverage shows it in |
|---|---|
| A COPY, and the statement that locks its table first | All six campaigns marked † |
| A late prelude, abandoned | Three of them |
| The rule that lets batches overlap | All six, with both that had 300 clients |
| Probes that share a COMMIT's Sync | All six |
| Mixed batches | The one with 100 tables |
| The line for large rows | Both with large rows |

## What was not checked

- **A disk that lies about its cache, overlapping faults, a balancer, and real networks between machines.**
- **Drivers' resending.** `test/drivers` was not run.
- **TLS and passwords** under any fault but power loss. **Pipelines, wide RETURNING lists, and the modes `limit` and `deallocate`** under faults.
- **DDL, settings, pins and `LISTEN` under the campaign's faults,** and so a COPY's lock against DDL. `test/merging` has that without faults.
- **The closing of the line for large rows, and the replay of a row of over 64 KB from a locked table,** under faults. No coverage shows either.
- **Large rows at saturation or under power loss.** Their campaigns had a fixed rate.
- **That a given fault struck a given path.** The evidence is for the run as a whole.
- **Some codes in promises.md.** The first check found that `test/faults` accepted any error for an unsent row where 53000 or 08001 is
  promised. That was not looked at again.
- **`--fill-disk` at 4,000 clients, and the README's figures for speed.**

## Earlier checks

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
