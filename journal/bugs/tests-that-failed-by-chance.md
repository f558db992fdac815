# Tests that failed by chance

**Found by:** CI, in four runs, and runs beside other work.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `TestMixedFlushCutAtEveryBoundary` | The second row was acknowledged where "uncertain" was wanted | The rows had not shared a flush: the node logged `rows=1` for the uncertain one. After a slow flush a queue cuts its batches smaller, down to one row. The test hoped for one batch | The test was wrong; see below |
| `TestCopy` | "COPY was tried: false", three times running | The first row of a queue runs on a cold backend, and its time alone set the size of the next batch: 39, 44 and 74 of 130 parked rows in three passing runs. From 2.2 ms on that is under the 16 rows that a `COPY` needs | A lone first row no longer counts as a measure of what rows cost. Five runs of five then took all 130. `TestColdFirstRowDoesNotCutTheNextBatch` fails without it |
| `TestClientsQueueForPins` | A counter under an advisory lock reached 23 of 24 | The test sent `UPDATE ..; SELECT pg_advisory_unlock(1)` as one Query, so it unlocked before it committed. On direct connections that lost an update in 30 rounds of 30, and as two statements in none | The test was wrong. It sends two statements, and still demands 24 |
| `TestBlockedRowKeepsItsClientsTimeouts` | A timeout lost the server's context | A timeout met while planning was relayed only if the table's check passed afterwards | It is [always relayed](../one-flush.md) |
| `TestHotKeysMergeAgainAfterALock` | Rows ran alone long after the lock had gone | Upserts of one key ran alone side by side, met each other's lock, and marked the key as blocked again | [Only one has a turn](../one-flush.md#rows-that-wait-for-a-lock) |
| `TestUpsertsOnKeysOfUnknownEqualityDoNotDeadlock` | Too many rollbacks | Flushes that had failed on keys such as `lower(k)` recovered side by side, in no common order | [They go to one stripe](../one-flush.md#rows-that-wait-for-a-lock) |
| `TestInserts`, with six real drivers, at a load average of 400 | No shared commit within 60 s | Four processes were told to insert in turn, and on so busy a machine each row had left before the next came | The test was wrong. It locks the table until all four rows are parked, and still demands that each client share a commit |
| `TestShortCampaign`, once | An unsent insert was uncertain, with 08006 | A fault in the system | [Fixed](state-lost-with-an-untested-backend.md) |
| `TestLockedKeysTimeOutNoOtherUpsert`, twice, at a load average over 200 | 153 of 2,796 upserts on free keys outlasted 250 ms | [A fault in the system](parked-rows-timed-out-behind-blocked-ones.md), and a test of speed | The fault is fixed, and the test runs under a fake clock |
| `TestStuckFlushReleasesItsLocks`, once, at a load average of 290 | The key was free after 21.2 s | A fault in the system | [Fixed](stuck-flush-was-looked-for-too-seldom.md) |
| `TestStuckFlushReleasesItsLocks` and the drivers' `TestInserts`, once each, at a load average of 350 | The flush to be stuck never came; 39 of 40 rows merged | Inferred: a form's first row waits a second for its study, and then runs alone in its session | Both have the form studied first. Their demands are unchanged |
| `TestCancelDuringAScrubIsForAStatementThatHasArrived`, once | No reply | The relay tells of a freeze before it applies it, so the test could resume the link first | It waits until the link is frozen |
| `TestRowBehindStalledProbesIsRefusedInTime`, every time | Its set-up never got an answer ahead of the scrub | A simple Query with a call, here `count`, [now waits for the scrub's test](select-that-writes-was-taken-for-a-read.md) | Its query has no call. When every simple Query came to wait for that test, it failed in the same way, and now uses the extended protocol. The stall, the limit and the demands are unchanged |
| `TestScripts`, "dynamic SQL reaches a view that nothing names", once | The client lost its custom setting | A fault in the system | [Fixed](converted-backend-taken-for-new.md) |
| Every test of `bench/audit`, once | A third to two thirds of the rows of direct connections had a time after their reply | Inferred, not reproduced: the machine's wall clock was being set, since the kernel logged a snapshot of the virtual machine in that minute. Rows are dated by the wall clock, and attempts by the monotonic one | The audit allows for the difference that the two clocks gained during the run, which is otherwise under a microsecond |
| `TestScripts`, ten plays in one CI run, all on 15 | A form's first row was "not merged" | Inferred: its study outlasted the second that a row waits. With 32 plays at once, which want 70 cores, studies took up to 764 ms on 15 and 289 ms on 18; alone they take 10 to 50 | The test was wrong, since no first row is sure to merge. Such a play still has its replies compared, and is followed by another, which must merge. `make test` runs a third as many tests at once |
| `TestOrdinaryWorkAndAnalyzeLogNoErrorOnTheServer`, in the same run, on 15 | One error in the server's log, which the test did not print | Inferred: a flush met its own statement timeout. Stopping backends for 900 ms gave that error in two runs of five. 67 runs on few cores, with stops of 40 ms or beside disk writes gave none | The test was wrong, since it checked speed. It allows fewer timeouts than it runs `ANALYZE`, allows no other error, and prints what it finds |
| `TestDrainCutShortLeavesASentRowUncertain`, once | 57P03 where 08007 was wanted | A row waits for a lock in turns, and the drain ended between two. The row was not sent then, so 57P03 was true | The test was wrong. A relay keeps the end of the turn from the node. The demand is unchanged |
| `TestSlowStudyTimesOutNoRow`, in 4 of its first 12 runs with backends stopped for 900 ms | 57014 | The row's own timeout of 900 ms passed, as it would directly | The test was wrong. It tries again on a new node, and now also demands that the study was held. It still fails with its fix taken out, on 15 and 18 |
| `TestExtensionsNoticesReachTheirOwnClients`, since removed with its fix, in 1 of 3 runs with backends stopped for 2 s | All five rows ran alone, and no flush was tried | Inferred: their study outlasted the second that a row waits. `TestCases` and the first rounds of `TestDDL` and `TestDDLInPairs` made the same demand | The tests were wrong. A round that falls short *and* takes over 500 ms is followed by another, up to five in all. Every round's answers are compared. A build whose rows wait for no study still fails `TestCases` |
| `TestWaitForItsTableLeavesARowItsExcuse`, once | A free row passed through | A fault in the system | [Fixed](cancelled-turn-counted-as-a-false-alarm.md) |
| `TestLargeRowsMergeAgainAfterOneHasRunAlone`, once in a full run at a load average of 200 | 2 rows were replayed, where 1 should be | Inferred: the first row of a form that had not been studied ran alone, or the test ended its lock too soon | See its other row |
| `TestGeneratedMixtures`, seed 55, once in CI | `RETURNING made = seen` was true through the node, and false directly | `made` is `now()`, and `seen` is `now()` rounded to milliseconds. They are equal for one row in a thousand, on any connection | The test was wrong. On a rounded column it asks whether the value is rounded, which is what `false` stood for. Seeds and all other statements are unchanged |
| `TestKeysMadeOfTheTimeDoNotCollide`, once, with `DO UPDATE` | 64 of 65 rows were stored | These rows pass through, and two transactions can begin in one microsecond: with four direct clients, 808 of 64,000 shared a time. One such pair in 16 has the same key | The test was wrong. A round that is short by one or two rows, and in which no row merged, is followed by another |
| `TestDrainAnswersDockedClientsAndEndsThem`, in 2 of 2 runs with its `RESUME` 300 ms late, and in none of 3 with 60 ms | 57P01 for the parked rows | A drain refuses what a pause holds, and the test raced to resume first | The test was wrong. A lock on the table holds the rows. The demands are unchanged |
| `TestBudgetShrinksWhileTheServerIsFull`, in 2 of 18 runs with processes stopped for up to 165 ms | A new login got 53300 | Inferred: the node closed a backend for the login, and another of its own dials took the place. The manual allows 53300 on a full server | The test was wrong. The login that must succeed comes while no other dial does. One under load may get 53300. It then passed 30 such runs of 30 |
| `TestPinsCannotStarveOthers`, `TestInsertsUnderBulkySettingsPassThrough` and `TestPingsAndResetsNeedNoBackend`, each in 1 of 2 runs with the server stopped for 1.3 s | A first row was not merged, or its Parse wanted a backend | Its study outlasted the second that it waits. Eight more tests made the same demand, one of them for each driver | The tests were wrong. An attempt that fails *and* takes over 500 ms is followed by another, up to five in all. The drivers' tests also run a third as many at once |
| `TestBatchMatesLoseOneWaitForEachBlocker`, in a full run and in 2 of 18 subtests on a busy machine | One blocked row cost 3 flushes, where 2 are allowed | The rows gathered behind a table lock, and the last flush to give up on that was counted too. The blocked row itself always costs two | The test was wrong. The rows gather behind `PAUSE`. The limit is the same |
| `TestColumnIsRetypedUnderLoad`, `TestPartitionsAreAddedUnderLoad` and `TestAnalyzeCausesNoReplays`, in 11 of 72 runs with backends stopped for up to 150 ms; `TestTableIsReplacedUnderLoad`, once | Up to 15 of 2,000 rows ran alone, and once 178 passed through | Inferred: flushes that run side by side wait for each other to extend the table, and a row that waits 25 ms runs alone. With one flush at a time no row did so | The tests were wrong. Each runs twice: as before, where nine rows in ten must merge, and with one flush at a time, where all must |
| `TestLargeRowsMergeAgainAfterOneHasRunAlone`, in 1 of 4 subtests of a first repair, with all processes stopped for up to 1.5 s | Two rows ran alone, where one should | Inferred: after a late cancel the held row's key counts as blocked for a second. By reading, the test could also take a ticket for its waiting row, and end the lock too soon | The form is studied first, and the rows after a cancel have another key. It then passed 100 such subtests |
| `TestMixedTablesShareACommit`, with backends stopped for up to 150 ms | Its five rows shared a commit only in the 13th round of a trial | A flush that takes 25 ms gives its table a queue of its own | The rows go first to a node that has studied their forms and timed no flush. The demand is unchanged |
| `TestSkippedRowsAreNotRunTwice`, not seen to fail | Its rows drew up to 6,330 IDs, of 6,500 allowed | The node tries a hundred rows after each rest, so a slower run draws more | The test checked speed. It allows 150 more for each three seconds |
| `TestBorrowedPlanLendsNoRights`, once, with backends stopped for up to 1.3 s | It waited for a study that never came | Its second attempt could not work: the node remembered the slow table, and had spent its allowance | Each attempt has a new node. With three attempts forced, all 18 subtests pass. No right was involved: the failure came ahead of the comparison, and 24 further ways to lack a right, each under a borrowed plan, gave the direct answer |
| `TestBlockedRowsWaitAlone`, `TestOrphanIsIsolatedWhenItsGuardFails`, `TestWaiterGetsWhatItWouldDirectly` and `TestTransactionTimeoutEndsAWaitingRow`, once each, in the same run | A batch mate got 53000; rows never parked or never waited alone; 25P04 was no `FATAL` | Inferred: a study outlasted its second, so the rows went to their sessions | The first three wait for the study. The last is played again if the node reports a stall |
| `TestLastValuesOfASequenceAreNotWasted`, once, in the same run | 8,904 rows for 9,000 values | Inferred: a flush timed out. Only the last 8,192 values are kept from flushes | The last 8,000 must never be wasted. For the rest it is played again if the node reports a stall |

## A demand that rows merge

About forty tests of test/merging count the rows that merge. A stall can rightly lower any such count, and no test can prevent one. So
these demands go through `lacks`, in stalls_test.go. A test that falls short is played again, on a new database and node, only if the node
has timed a flush of over 32 ms or says that a row outwaited its study. There are five plays at most, and a wrong answer fails the first.

A build whose rows wait for no study fails `TestCases`, and so does one whose studies take 1.5 s. The second used to pass.
We first meant to warm each form up instead, but that drops the demand that a first row merges, and cannot follow DDL.
| `TestPausedNodesKeepTheirShares`, in 1 of 12 runs with processes stopped for up to 33 ms | One node of two showed | A fault in the system | [Fixed](paused-node-was-not-counted.md) |
| `TestTimeoutOfABlockedRowIsTheServers`, once, with all processes stopped for 1.4 s | The error had the server's context, but not its routine | Inferred: the row's time ended between two turns, so the error was the node's own | The test was wrong. An error may lack either field, and nothing else. A row must still come to get the whole one |
| `TestNodeWithNoBackendToGiveIsNotReadyButLetsItsOperatorIn`, once, in the same way | `/readyz` never failed | The client that was to keep waiting sent a ping, which needs no backend. So the node was unready for a few seconds only | The test was wrong. That client sends a query. The demands are unchanged |
| `TestPreparedTransactionEndsWhoeverWaitsForIt`, in 5 of 11 runs with all processes stopped for 1.4 s | Its set-up never used up the backends | Inferred: a stall timed the probe out before the first role had all that it could get, so the second left the reserve free | The test was wrong. The probe must time out twice running. It then passed 12 such runs of 12 |

## Reds that were no chance

A fix caused each of these, in a full run that had it but not yet its follow-up.

| Test | Cause | Fix |
|---|---|---|
| `TestLiteralScripts`, on 15 and 18 | Once plans ended with their lease, a prepared `'now'` was read anew in each | [The client keeps its backend](prepared-literals-are-read-again.md) |
| `TestCasesInPairs`, on 15 and 18 | It parks rows with `PAUSE`, which now holds a pinned client's insert too. The client with a temporary table got 57P03 | That pair, which is in no flush, is left to `TestCases` |
| `TestCopy`, three cases on 15 and 18 | A batch locked its table ahead of its early check, as well as ahead of its sequence's test. That check then saw the DDL, so no `COPY` met it | The lock comes between the two. The test is unchanged |
| `TestScripts`, "the lock timeout holds", on 15 and 18 | [A fault in the system](lock-timeout-confirmed-a-parse.md) | Fixed. The test is unchanged |
| The linter | A new case in test/known was not formatted | It is |
| `TestFullPoolRefusesSessionsAndStillInserts` | It expected the statement behind a refused `BEGIN` to run, which was the bug | It demands 25P02, and rolls back |
| `TestBackendsAreOpenedAndConfiguredWithoutASafeSnapshot` | The new `DISCARD ALL` of a login's check waited for a safe snapshot | It no longer does. The test is unchanged |

## Was a row sent again after its link broke?

No. Besides the log's `rows=1`, the new test reads from the relay which rows the broken flush carried, up to its Sync. Each of those must be
uncertain and appear on no other link, and any other row must be acknowledged. A boundary counts only once its flush had both rows, and the
test brings that about with a node that has studied both forms and timed no flush. A build that parks uncertain rows again fails all
seven kinds of cut.

## A wrong guess

We first tried to provoke `TestCopy` with busy cores: 36 runs passed, since the scheduler favours a backend that has just woken. The sizes of the
batches in the debug log showed the cause at once.

## Later finds

| Test | Cause | Now |
|---|---|---|
| `TestLargeRowsGatherWhenTheirBackendsAreBusy` | Rows that wait for their form's plan count as parked, but reach the queue one by one. Reproduced in 1 of 59 runs on a crowded machine | The form is planned first |
| `TestLargeRowsMergeAgainAfterOneHasRunAlone` | By reading: a lease counts from its dial, during which the row may go back into a flush | It waits until the row waits in the server |
| `TestDDL`, "the trigger's function comes to read the time", once | Its trigger stores `now()` in a unique key, and one of three rows got 23505. All had passed through, so two transactions began in one microsecond, as they can directly | It is `serial`, like all other cases with such a key |
| `TestUnreadLogHoldsNothingUp` | Its thousands of round trips had to fit in a minute | It bounds their number |
| `TestRollingRestartFailsNoInsert` | [A stalled balancer lost a goodbye](stalled-balancer-lost-a-goodbye.md). Three inserts got a reset, in 1 of 12 runs with several processes waiting for each core | Unchanged; the node was fixed |

## A crash that took a minute

`TestShortCampaign` failed once on 15, on a crowded machine. Its silent failover refused 305 rows, where a quiet run refused none, and three rows were acknowledged after 61 s.
The first guess was a timeout of replication, with commits waiting for the standby. But the refusals show that there was no primary at all.

The test promotes the standby only once the old postmaster has ended. A postmaster that is ending still accepts clients, and starts a child to refuse each.
15 sends such a child no signal, and waits for it. If the relay has just gone silent, that child waits for its startup packet until `authentication_timeout`, a minute.

With such a client `Crash` took 60 s on 15, and under a second on 18 and 19. It now signals the children that are left after a second. `TestCrashDoesNotWaitForASilentClient` fails on 15 without that.
The failed run kept no server log. But with a minute's sleep in that place, two runs refused 207 and 243 rows, and one failed in the same way, with a row acknowledged after 61 s.

Those rows could not be refused, since they had been sent. With a sleep of 75 s, four rows in three runs waited to its end, and the nodes' stacks showed
each in its session, reading from its backend. We had looked for a parked row that misses its timer, and there was none.

`session-silence` should have ended those links after 30 s. With a sleep of 105 s they ended after 86 to 89 s. Inferred from that: the relay drops only what it receives, so it
keeps resending a reply that was under way, and each copy counts as an acknowledgment. The gaps double, and the first of over 30 s begins after about 52 s.
A node could count from its own first resend instead. It [now does](hang-statement-outlasts-session-silence-if-only-the-nodes-packets-are-lost.md).
