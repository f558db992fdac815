# The final check

A last check of the promises, by a model that wrote none of the code or tests. It was repeated on commit `7268f41`, which
answers the one failure of [the first check](#the-first-check), and again on `54035e8` and `9f5545e`, which amend that fix.

**In all three repeats, every promise [listed below](#the-promises) held, and every fault test passed.**

## The repeats

On each commit, `go test -count=1 ./test/faults` (with 15 and 18 installed) and
`bin/carpoolbench faults --clients 4000 --faults 60 --forms nokey,counter` ran side by side, once each, on one machine
with 32 cores. On `9f5545e` the fault tests ran as part of CI, and the campaign was held to 16 cores.

| Commit | Fault tests | Seed | Faults | Hit a flush | Acknowledged | Own errors | Refused | Uncertain | Of them, stored |
|---|---|---|---|---|---|---|---|---|---|
| `9f5545e` | 27 of 27 | 831467 | 60 | 35 | 5,446,580 | 55,043 | 8,391 | 25,220 | 2,730 |
| `54035e8` | 26 of 26 | 270953 | 60 | 33 | 12,840,309 | 129,988 | 8,076 | 32,635 | 6,161 |
| `7268f41` | 26 of 26 | 614207 | 60 | 33 | 5,683,500 | 57,396 | 12,125 | 27,027 | 7,159 |

Every audit was clean and no failure was unexplained. The `returning` and `upsert` campaigns were not repeated, and
[what was not checked](#what-was-not-checked) still applies. The case that `54035e8` is for, a client that stops reading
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

## The first check

The rest of this page is the first check, on the proxy of commit `9e6625e`.

**The five promises of correctness held, but one fault test failed:** a locked table kept another table's bad row from
being replayed. See [the failure](#the-failure).

## The promises

They come from the project's goal, the README and [promises.md](../docs/promises.md).

| Promise | How it was checked | Result |
|---|---|---|
| Success follows a durable commit | The audit finds every acknowledged row after a crash and a promotion. `test/faults` adds asynchronous commit, stricter levels and interrupted waits for a standby | Held |
| Each acknowledged row exists once | Tokens in a table with no key, and a counter's total | Held |
| Returned values are the row's own | Each ID or count is compared with the table, and each stored column with what was sent | Held |
| An error goes only to its cause, whose row is absent; batch mates succeed | 1% bad rows must get their own code and detail. A valid row may get only a refusal that a fault explains | Held |
| Statements run in order, and a client reads its own rows | IDs and counts must rise. One row in 500 is read back at once | Held |
| Transactions pass through | One row in 1,000 goes between BEGIN and COMMIT, and is audited like the rest | Held, as far as that shows |
| An uncertain outcome is a connection error, and is never retried | Flushes, COPYs and replays are cut at every message, and a relay notes any second sending. A retry of a committed row would show in the audit | Held |
| Only a sent row, or a failed node or link, is uncertain | The judge matches every such outcome with a fault and the relay's record | Held |
| What each failure costs | The tests that promises.md names, all of which exist | **One failed** |

## The runs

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

## The failure

`TestFloodOnOneTableHurtsNoOther` floods one table from 500 clients, with 1% bad rows, and then locks it. A good row for a
second table still merged. The next, a bad row for a third, waited 30 s and got this in place of its own 23502:

    53300: no database connection became free in the proxy within 30s

The test is right, and was not run again. The likely cause, from reading alone: the locked table's bad rows are replayed,
wait for the lock on their backends, and take all eight that replays may have. Other tables' rows that need a replay are
then refused until the lock ends. The refusal says truly that nothing ran, but that client would not have got it alone.

## What was not checked

- **Power loss.** A crash is an immediate shutdown, so the kernel keeps what was written but not synced.
- **That transactions and unsupported statements stay out of batches.** Neither the campaign nor `test/faults` asserts it.
  It is left to `test/merging` and `test/sessions`, which were not run here.
- **Pipelines and wide RETURNING lists under faults.** A campaign client has one statement under way, and gets one bigint.
- **Some codes and times in promises.md.** `test/faults` accepts any error for an unsent row where 53000 or 08001 is promised,
  and a wait of up to 60 s where 30 s is. `test/access` asserts 53000 and 57P03, with shorter limits. No test asserts 08001
  or that its connection stays; a log line added for one run showed both, on 15 and 18.
- **Drivers' resending, TLS, passwords, a balancer, and real networks between machines.**
- **The `nothing` form and `--fill-disk` at 4,000 clients, and the README's figures for speed.**
