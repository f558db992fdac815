# The final check

A last check of the promises, by a model that wrote none of the code or tests. The current result is for commit `6131a8c`.
[Earlier checks](#earlier-checks) follow it.

**Every promise listed below held, and all 32 fault tests passed, with PostgreSQL 15 and 18.** No run was repeated after a failure,
as none failed. The aim of a p99 under 25 ms after a node's loss was not shown.

## The promises

They come from the project's goal, the README, and [promises](../docs/promises.md), [merging](../docs/merging.md),
[sessions](../docs/sessions.md) and [backends](../docs/backends.md).

| Promise | How it was checked | Result |
|---|---|---|
| Success follows a durable commit | The audit finds every acknowledged row after crashes, promotions and power loss. `test/faults` adds stricter levels and interrupted waits for a standby | Held |
| Each acknowledged row exists once | Tokens in a table with no key, and a counter's total | Held |
| Returned values are the row's own | Each ID or count is compared with the table, and each stored column with what was sent | Held |
| An error goes only to its cause, whose row is absent; batch mates succeed | 1% bad rows must get their own code and detail. A valid row may get only a refusal that a fault explains | Held |
| Statements run in order, a client reads its own rows, and a later insert gets a larger ID | IDs and counts must rise. One row in 500 is read back at once | Held |
| Transactions and unsupported statements pass through | One row in 1,000 goes between BEGIN and COMMIT, and is audited. `TestCases` checks what merges, without faults | Held |
| An uncertain outcome is a connection error, and is never retried | Flushes, COPYs, mixed batches and replays are cut at every message, and a relay notes any second sending. A retry of a committed row would show in the audit | Held |
| Only a sent row, or a failed node or link, is uncertain | The judge matches every such outcome with a fault and the relay's record | Held; see [the paused COPY](#a-node-paused-inside-a-copy) |
| A drain leaves nothing uncertain, and a pause of up to 1.5 s costs only time | The judge | Held |
| All of these hold in mixed batches and for docked clients | The same audit and judge, [with evidence of use](#what-the-runs-reached) | Held |
| What each failure costs; a locked table leaves backends for others | The tests that promises.md names, all of which exist; those in `test/faults` were run | Held |
| Session state follows its client and reaches no other | `test/sessions`, without the campaign's faults | Passed |

## The runs

One machine with 32 cores. Up to five runs went side by side, at a load average of up to 200. Each campaign had 4,000 clients and
ran once. The first two are `carpoolbench faults` as it is. The rest used a throw-away copy of it that can also set TLS, tables,
roles and the deck, with the same audit and judge. In those marked †, the proxy was built with coverage counters.

| Server | Campaign | Faults | Hit a flush | Acknowledged | Refused | Uncertain | Of them, stored |
|---|---|---|---|---|---|---|---|
| 18 | `--seed 518203`; nokey, counter, returning | 90 | 50 | 17,956,357 | 15,332 | 45,179 | 9,436 |
| 15 | `--seed 641870`; upsert, counter, nothing | 90 | 49 | 12,472,952 | 12,899 | 40,902 | 9,791 |
| 18 | Clients on TLS; returning, counter † | 60 | 31 | 9,367,175 | 11,840 | 24,486 | 7,171 |
| 18 | Clients on TLS, 100 tables, 4 roles; nokey, returning | 60 | 33 | 2,590,738 | 11,917 | 14,219 | 2,049 |
| 15 | 100 tables, 4 roles; counter, nothing | 60 | 32 | 2,231,666 | 9,354 | 16,270 | 900 |
| 18 | 9 tables, 3 roles, `--max-insert-forms 31`; upsert, nokey | 60 | 34 | 5,993,495 | 11,059 | 13,825 | 3,034 |
| 18 | 40 tables, 3 roles, the same flag; nokey, returning † | 60 | 22 | 1,915,495 | 11,288 | 10,177 | 580 |
| 15 | The same; counter, upsert † | 60 | 24 | 1,547,663 | 9,807 | 13,398 | 271 |
| 18 | Pauses inside a COPY, and drains; nokey, returning † | 30 | 0 | 7,096,557 | 12,641 | 0 | 0 |
| 15 | The same; returning † | 15 | 0 | 3,676,027 | 6,318 | 0 | 0 |
| All |  | 585 | 275 | 64,848,125 | 112,455 | 178,456 | 33,232 |

Every audit was clean and no failure was unexplained.

`faults power-loss` ran six times, with `synchronous_commit=off` in the clients or the server: twice with TLS, three times with 40 or 100
tables and several roles, and once on 15 with counters in pipelines of four. Over 48 cuts, all 3,046,702 acknowledged rows were there
once. 51,907 were uncertain, and 5,129 of those stored.

`faults node-loss` ran once, beside a test suite. The other nodes' clients saw no error, the killed node's 1,334 were inserting again
within 291 ms, and the audit of 1,384,777 rows was clean. Its p99 was 86 ms before the kill and never under 40 ms after it.

### What the runs reached

| New since the last check | Evidence |
|---|---|
| Docked clients | `pgcarpool_docked_connections`, read before each fault: over 2,500 of 4,000 before 58 of the 60 faults of the first TLS campaign, and before all but one fault of the COPY campaigns. Up to 3,874 in a power-loss run with TLS |
| Mixed batches | In the campaigns with 100 and 9 tables, the relay counted 338,792 flushes whose rows went under two statements or more |
| The memory of recent keys | The coverage of the first TLS campaign shows flights that relied on it, and that it was found wrong and distrusted |
| Striped upserts | The same coverage shows rows parked in stripes |
| A late prelude | The coverage of both COPY campaigns shows it abandoned |

A wrong guess: `--max-insert-forms 31` does not by itself force mixing. With 120 forms, `SHOW SHAPES` in a power-loss run showed nearly
all rows unmerged as rare, presumably because forms that keep being evicted count as new. So the runs with 40 tables mostly test
replays, though their coverage shows some mixed flushes. The runs with 100 and 9 tables were added for that reason.

## A node paused inside a COPY

At `932a93b`, on 2 cores of a busy machine, `TestNodePausedBetweenRoundsOfCopy/pg18` once gave 08007 where it expected success. A node
that woke wrote its rows into a transaction that the server had ended. `0414875` sends no rows after a prelude older than 500 ms.

- The test ran a fixed ten times on 2 cores, beside four campaigns. It passed ten times on 18 and ten times on 15.
- Under 4,000 clients a node was stopped 36 times, for 0.1 to 6.5 s, at a prelude's end or within about 0.4 ms of its reply.
  No row was uncertain.
- **A window remains** between the test of the prelude's age and the write of the rows. A throw-away build that sleeps 6 s there, once
  on each node, left exactly those three batches uncertain on 18: 466 rows, none of them stored, and a clean audit.

So the cause of that failure is mended, and what remains breaks no promise. The rows are written to the socket, are not sent again, and
promises.md says that a paused node's flushes may end in 08007. No test of the clock can close the window, as a pause can always follow
it. By reading, the committed test could still fail there, but only if the prelude's replies overtook the relay's freeze, the pause then
fell into the window, and the test read the relay's record before the rows reached it. Unlike the cut tests, it does not wait for the link's end.

## What was not checked

- **A disk that lies about its cache, overlapping faults, a balancer, and real networks between machines.**
- **Drivers' resending.** `test/drivers` was not run.
- **TLS to the database, and passwords,** under any fault but power loss.
- **Pipelines** under any fault but power loss, and **wide RETURNING lists** under faults. A campaign client gets one bigint.
- **DDL, settings, pins and `LISTEN` under the campaign's faults.**
- **That a given fault struck a mixed batch, a stripe or a flight that relied on recent keys.** The evidence is for the run as a whole.
- **Some codes and times in promises.md.** The first check found that `test/faults` accepted any error for an unsent row where 53000
  or 08001 is promised, and a wait of up to 60 s where 30 s is. That was not looked at again.
- **`--fill-disk` at 4,000 clients, and the README's figures for speed.**

## Earlier checks

The first check had one failure. It was repeated on `7268f41`, which answers that, and on `54035e8` and `9f5545e`, which amend the fix.
In all three repeats every promise held and every fault test passed. None of the four tested power loss or TLS.

### The repeats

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

## A short repeat on `fcde509`

Two campaigns ran side by side on 18, once each, with 4,000 clients and 30 faults (one round): the default (`--seed 730419`, nokey), and a throw-away copy with 100 tables and 4 writer roles (`--seed 284651`, returning), whose mixed batches were not counted.
In that order, 16 and 17 faults hit a flush; 2,629,434 and 1,399,892 rows were acknowledged, 4,301 and 3,353 refused, and 11,925 and 5,640 uncertain (3,986 and 901 of them stored). **Both audits were clean and no failure was unexplained.** `test/faults` and `test/sessions` were not run.
By reading, the last three commits keep the rule for uncertain flushes. One harmless difference: function bodies that together name over 8,192 objects no longer overflow a reach's unused list of them, which could mark its effects unknown.
