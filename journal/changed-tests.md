# Tests that were changed after they failed

Each was reviewed apart from its change, with two questions: was the old test wrong, and is the new one as strict?
The fault tests and the driver client were judged by reading, and their first versions of the full-disk, read-only and
black-hole checks only from a description. The three old session scripts were run again.

| Change | Verdict |
|---|---|
| Full disk: merging need not resume with the first row. Read-only: a lone host stays ready | The old tests were wrong. Every row's answer is still checked |
| The relay's black hole waits for its last acknowledgment | The relay was wrong. The time limit is the same |
| The campaign accepts a close after a failed statement | Sound: only during a fault, and the audit demands that the row be absent |
| A half-sent flush of a paused node before PostgreSQL 17 | **The old test was right.** The key stays locked, which is now a documented limit. The other ten cases became stricter |
| Cancelled flushes use slow rows | The old test could starve, but the new one missed its purpose: slow rows gave an uncertain flush in 0 of 8 runs, and quick rows in 8 of 8. It now runs with both |
| Cases keyed on `now()` got one backend for replays | The old ones were wrong, as direct inserts can share a microsecond too. But replays no longer raced, and one could still meet a flush. They have their backends back, on a server with one CPU |
| The generator pins the plan mode, and keeps some upserts on two unique indexes from racing | Sound: a direct connection varies in the same ways. It leaves `lastval()` after a failure, a documented difference, to the session scripts |
| The psycopg client sets `autocommit` once | No assertion changed, but **the old program was legal**, and after 08007 it never reconnected |
| The lost-lock test takes the lock from another connection | Stricter |
| Session scripts for a cached sequence, and for a setting that has become invalid | **The old scripts were right, and still fail.** The new ones check the documented, weaker behaviour |
| The script for a local setting with a computed name | The old one was right about the server. The new one had lost the bystanders' check for a leak, which is back |
| Lines marked `~` | Each is a real difference, not a test's mistake. All were documented but one: a client may read its own computed setting as NULL |

Scripts on a literal's meaning at Parse could fail on the direct side, since DDL in any database can make the server
drop its plans and read the literal again. They now have a server of their own, and compare as before.

## Reviewed in the final check

| Change | Verdict |
|---|---|
| The campaign gives the code 08003 to a close that it counts as a failure | The judge was wrong: the audit took its empty code for a misdirected error. As strict: no further close is accepted, and the row must still be absent |
| Four cut tests wait for the link's end before reading the relay's record (`48ba77e`) | The old ones were wrong, as they could take a sent row for an unsent one. No expectation changed, and a link that never ends now fails. A log line added for one run showed that the checks for unsent rows are still reached: in both cases of the replay's test, and at 263 of 424 cuts of the first row's |
| The relay mutes the opposite direction before it forwards and cuts (`b8b8a2c`) | The relay was wrong: a reply could pass before the cut, and the node was right to report it. As strict: the tests still demand 08007, and the request still reaches the server |

`TestOutageIsReportedAndWaitsAreBounded` was to be reviewed too, but the history holds no change to it since `fd6a710` added it.

## Changed after `b9c3436`

| Change | Verdict |
|---|---|
| `lastval()` after a failed insert, in a script and in `TestLastvalAfterAFailedInsert` | Stricter. The script has lost its `~` line, and the test no longer accepts the client's own earlier ID |
| The script for a cached sequence orders its rows by ID, and demands that two of them merge | Stricter, and again what the old script rightly asked |
| A new `~` line: `currval()` of a value drawn under a role with no right to it | A real difference, and documented. The line checks that an error comes instead of an old value |
| `SHOW SHAPES` gives `public.audited` for `audited` | Follows a change in the product, which the changelog names. Still an exact comparison |
| The queue's tests run at a load of 70,000 rows a second | No expectation changed. Lighter loads, which now behave differently, have a test of their own |
| `TestRowWaitsForLikelyCompany` has a pause of 15 ms for 20, and its tenth row comes after half a millisecond | Follows a change of policy: a row may wait a third of its client's pause, and a slow queue wants more rows, which a new test checks. The times are still exact |
| The COPY fault tests hold the first row's flush before they send the other 199 | The old set-up was wrong: that flush could take so many rows that the rest made no COPY, and the fault never struck. The rows, limits and expectations are the same |
| The psql and pgbench tests let early flushes give up on the lock before they release it | The old set-up could send each row by itself through no fault of the proxy. The other cases already waited so. A shared commit is still demanded |
| `TestRefreshSeesAReplacedFunction` became `TestVerifySeesAReplacedFunction` | As strict for the look-up by name, which must now also ignore `TRUNCATE` and a temporary namesake. That the comparison of the *whole* catalog ignores temporary tables and `ANALYZE` is no longer checked; a fault there would cost only time. The count of surprises went with its mechanism |
| Flags for the case and generated tests, an optional crowd for scripts, the harness's process handling, the rigs of the session, heat and fleet tests, one more line in `TestCheck` | No assertion was changed or lost |

One weakness was older than these changes. The scripts' schema had an operator and a domain that call `set_secret`. No name leads to
those, so the proxy probed `app.secret` after *every* statement, and a script on that setting passed whether or not the proxy had found
the trigger, view or new body that it was about. Eight new scripts that showed a leak with another setting all passed with this one.
The operator and the domain now have a setting of their own, which their two scripts read instead. That is stricter: those two check
what they did, and the others can now fail.

## Changed after `d76baa4`

These are all the changes to tests up to `6131a8c`. Each was read, and passed when run.

| Change | Verdict |
|---|---|
| `TestUpstreamIsVerified` also waits for `msg=listening` | The old test was wrong: a node starts to check the primary before it binds its ports, so the failure could be logged while a login would still find the port closed. Slightly stricter: the failure must still be logged and the login must still get 57P03, and "not ready" can no longer come from an unbound port |
| A case with a trigger that raises a notice, in `TestMixedRolesShareAVerdictAndNoRights` | An addition. With the fix in `2b8f4c9` taken out it fails, on the order of the notice and the row description |
| `TestWhenAStormCollects` | An addition |

## Changed after `6131a8c`

These are all the changes to existing tests, the relay and the benchmark up to `ac89a20`. A *mutant* is a throw-away build with one
fault put in. Where none is named, the verdict comes from reading. No change hid a fault in the system, but four tests had lost something.

| Change | Verdict |
|---|---|
| `TestFlushCutAtEveryBoundary` cuts again if the flush did not commit (`343b9ed`) | The old test was wrong about `ANALYZE`. **The new one was weaker:** it forgave any rollback, and passed a mutant that fails a fifth of its flushes. Now only the check's own error earns another cut, and otherwise every row must be stored. That fails the mutant, and passes with `ANALYZE` forced into a third of the cut flushes |
| `TestStalledDatabase` waits in two steps (`ca49a2d`) | The old test was wrong, but when it needed a second wave its 60 s also held a row's wait near the promised 30 s. **The new one never did.** Both passed a mutant that waits 45 s, the old one in a run with no second wave. The limit is now 40 s, which fails the mutant; seven runs of the real build took 30.1 s at most |
| `TestBudgetKeepsEveryReserve` sums `charged` for `leased` (`d5d1aad`) | The old sum no longer fitted the design. **The new one is weaker,** as it trusts the function under test: a mutant that charges the first large flush to nobody exceeds the budget and passes. It now also demands that the leases fit the size, which fails the mutant |
| Three tests of large rows use 20 or 50 KB for 70 or 100 (`512e212`) | Follows a documented change. **But none of them checks that change:** they pass a mutant that keeps a row of over 64 KB parked behind a locked table. The rows of 100 KB are back as a second case, awaited as replays, which fails the mutant |
| The relay freezes before it forwards, and a paused COPY's rows must all succeed (`e2f3556`) | The relay was wrong. Stricter: it fails a mutant that sends rows after a late prelude. The least numbers of messages are the same |
| `TestStuckFlushReleasesItsLocks` warms the other node, and the COPY tests log in first (`7622d9e`) | Sound: the same limits and expectations, and it fails a mutant with no `transaction_timeout`. The waiting row is no longer its node's first |
| `TestReplayCutBeforeItsRow` replaces the backends; the mixed cut starts at a named statement (`7622d9e`) | Sound. The first still reaches its check on both versions, and the second still demands ten messages |
| `TestRowBehindStalledProbesIsRefusedInTime` (`ca49a2d`) | An addition, which fails with its fix taken out |
| Longer time limits for the COPY cases' node, and untimed volleys of cancels (`fafa356`) | Sound: neither test is about time, and the volleys and audits are the same |
| `TestPsql` and the lock-timeout script study their form first (`abf2597`, `fafa356`) | The old ones demanded merging where the answer is right without it. The same checks, no longer on a form's first rows |
| Waits for every early flush, and for a backend's release (`2496ff7`, `116a3a5`) | Sound: they only wait for more, and the limit of four dials stands |
| Two scripts in `vanished.txt` gain a first statement, one a bystander's unlock, and the tests a barer schema (`00eff10`, `541e6a0`) | Stricter or equal. The two also pass without the first statement |
| `0x1f`, `1_000` and `E'\''` leave the list of refusals, and the oracles learn them (`1adb0a3`) | Follows a change in the product. New tests check servers that reject them |
| The queue's waits at each load, its test policies, and the planner's fixture (`fe31293`, `d1abbb4`, `fa74823`) | Follow changes in the product. The times are still exact |
| The campaign takes its tables, roles and sizes from flags (`b9f1462`, `166aa71`) | The default workload and the short campaign's are the same |
| The probe's order of readings, the generator's room and its lateness (`6e3e23d`, `b1ff739`, `6a4f5d3`, `3d13b33`) | No audit or latency is computed differently. The first was undone by the second, which can only overstate the proxy's CPU, by one scan of `/proc` |

## Changed after `ac89a20`

These are all the changes to existing tests and the benchmark up to `0aa6117`; the rest only add cases. None hid a fault in the system.

| Change | Verdict |
|---|---|
| `TestFlushCutAtEveryBoundary` forgives only its check's rollback (`25ac975`) | The old test was too lenient. Stricter: it waits for the link's end, and demands every row of a flush that reached the server, not only the first |
| `TestStalledDatabase` allows 40 s for 60 (`c1e1493`) | Stricter, with the same load. The longest wait in this check was 30.0 s |
| The tests of the budget and of locked large rows (`c75ccfc`) | Stricter: the old conditions stay, and each gains one |
| A COPY that failed to lock its table counts as tried (`6851dd7`) | The old count was wrong once the lock came first, as a flush that gives up there never reaches its COPY. Looser in one way: such a case can now pass with no COPY run. The replies are compared as before, and a mutant whose COPY ignores its table's stamp still fails the cases of a new rule and a new type, on 15 and 18 |
| `bulk.txt` (`8403713`, `6851dd7`) | Three new cases and a reworded comment. No old case changed |
| `TestFailedRefresh` expects a forbidden check to leave the reading (`e3bf00c`) | The old test demanded the fault: one role emptied what all others knew. **It no longer checks that every call is then suspect.** `TestHardenedCatalog` does, and fails a mutant that takes no broad view. A finer mutant, whose barred session goes on trusting the others' reading, passes all of `test/sessions`. Two scripts written for it got no wrong answer either, so it may be harmless |
| A long run's records grow at different moments (`7e165ae`) | Only their first capacity changes, and only past 50 million attempts. Every attempt is still recorded and timed as before. It takes a pause of the generator's own out of such a run's latency |
| The harness's HTTP reader, the certificates' dates, and a crowd that may be nil (`fbbbffc`, `5a12664`, `e3bf00c`) | No assertion or value changed |

## Changed after `0aa6117`

Up to `f7d3d0f`, tests that existed at `0aa6117` only gained cases and assertions. These three were added after it, and then changed.

| Change | Verdict |
|---|---|
| `TestSessionWithoutAPinEndsRatherThanLoseState` has a `backend-wait` of 10 s for 3 (`583237c`) | As strict. The setting also bounds the wait for each backend while the test prepares, which is not its subject. It demands the same commit and the same FATAL 53300, and fails a mutant that never gives up, on 15 and 18. Neither version checks how long the session waits, beyond the harness's 60 s |
| A plan from facts on either side of DDL must give `ErrChanging`, not a refusal (`9ee54cd`) | Follows a change in the product. The same four inputs must still give no plan |
| `TestLockOnADrawnSequenceLeavesNoOldValue` draws in three ways (`e71a8b5`) | Stricter: the old way is one of them |

## Changed for the one flush

These are the changes to `test/merging` and `test/faults` since 0.1.0. They were made apart from the flush itself, by
running the old tests against it and asking of each failure whether the test or the system was wrong. The verdicts are
those of the changes' own author.

Where the system was wrong, it was fixed and the test left alone: a full disk or a read-only database had each row sent up to 32
times; a waiter's `statement_timeout` lost the server's own error; an error came for the Bind where a generic plan gives it for the
Execute; a node paused before its Sync kept its keys on 17 and later; and no bad row's error was relayed on a table with a sequence.
That last one had also kept the old fault rig passing, whose "replayed" row should no longer have reached a session.

| Fault tests | Verdict |
|---|---|
| The rig's one lone path became two: on a flush backend, and in the session | The old set-up, a conflict that vanishes, no longer reaches a session. Stricter: the cut, crash, standby, silence and termination tests run on both, with the same expectations. A lone row no longer follows a failed flush of its own there |
| `TestParkedRowsOutliveTheirBackends` waits for each row to be taken | The old one slept 20 ms a row. Stricter: a row that was sent must also not be sent again. It repeats until some row was parked, and judges every round |
| `TestStalledDatabase` counts a sent row's wait from the end of the stall | Follows a changed promise: such a row waits for its true outcome. Its first version took every refused row for unsent, and failed in 3 of 5 runs: up to 86 rows from the stall's first second were refused as it ended, as happens when their flush rolls back. Every row sent a second or more into the stall keeps the limit of 40 s, and no row may be uncertain. **Weaker:** a row from the first second is taken to be in a flush if it is answered only after the stall |
| The "hung" half of `TestSilentPrimary` demands success | The same changed promise, and stricter |
| The three cut tests of a flush accept a success after the check's own error, and cut again | The node now knows that an error before the Sync has prevented the commit. The audit still demands one copy. The COPY's test also cuts again after a statement timeout, or a first round that the node gave up: it got a success three times on a machine with ten times more work than cores, and those are the likely causes, not confirmed ones |
| `TestStuckFlushReleasesItsLocks` finds its waiter by its text | Waiters now use flush backends. The time limit is the same. The stuck row may be the later one only if the server refused its first statement and it was sent again; on 15 that is how a half-sent Bind ends |
| `TestRowsBlockedOnOneTableHoldUpNoOthers` waits for turns, not for a count of replays | A waiter is now counted when it ends. The same rows, budget and demand |
| `TestFullDisk` asks for 24 backends | That was the default when it was written. With more, one run got XX000 from `fallocate`, which `/dev/full` does not support; that cause is likely and not confirmed |
| The crash and replication tests of mixed batches are gone | A lone merged row is now such a statement, so the ordinary tests cover them. That left arrays and COPY uncovered, which have a new crash test |

| Other tests | Verdict |
|---|---|
| The cases and DDL cases in mixed batches run in pairs | The setting that forced those batches no longer does. Pairs reach the same encoding, and the cases check that they did. Only a case's first 12 rows, or 2 with DDL, go this way |
| `TestMixedGenerated` became `TestGeneratedMixtures`; `TestMixedBlockedRowsWaitAlone` is gone | The first has two tables, times, zones and values in SET besides. The second had become a copy of `TestBlockedRowsWaitAlone` |
| Roles no longer share a verdict in `TestMixedRolesShareAVerdictAndNoRights` | **That left borrowed plans untested.** `TestBorrowedPlanLendsNoRights` spends the studies' allowance, and repeats until no study was made |
| `TestMixedFlushesNoticeDDLAndOutliveAnalyze` has no sleeps, and allows a rollback for each table and role | It slept to reach a mode, and could pass without; the mode is gone. **Weaker:** `ANALYZE` cost mixed batches nothing, and now costs what it always cost the others. Still no replay |
| Fourteen cases that passed through must merge, as must the DDL cases at `REPEATABLE READ`; two that were replayed must pass through; a small sequence is no longer copied | Follow the product. The replies are compared as before |
| The referee ignores whether a notice comes before or after BindComplete | **Weaker,** by what no driver shows. Directly it depends on the plan that the server picks. The notice must still come, once and whole |
| A case that needs a shared commit or a COPY may gather its rows three times; one of ten batch mates of 30 blocked rows may run alone | **Weaker,** in counts only. Batches now shrink after a slow flush and waits are shorter beside blocked rows, so each failed once on an overloaded machine. Every try's answers are compared as before |
| Large rows merge again at once after one has run alone; a long literal in SET merges | Follow the product. The counts are still exact |

One generated mixture in 300 (seed 1103) still differs: a binary array that shared a statement with one holding a NULL comes back
with its header's "may have NULLs" flag set. Its value is the same.

Of the new tests, these pass on 0.1.0 too, and guard against a fault that the new flush could have had: a client's own `setval`, a
waiter behind a queue, locked keys beside bad rows, batches that grow again, 480 partitions, a domain that reads the clock, a key made of
the time where 0.1.0 already replayed, and on 15 the stalled server. The timed-out study of a table with 480 partitions is stood in for by
a catalog function that is cancelled. A locked partition of a parent first blocked the *direct* client, at its sixth row: that is
when the server tries a generic plan for the key's check, and it does so again whenever its plans are dropped. The direct side now sends five rows.

### Reviewed apart from those changes

All of `test/faults` since 0.1.0 was read by a model that had changed none of it. Three tests were changed again, by that model;
**nobody else has yet reviewed those three.** The other changes to `test/merging` were not reviewed.

| Test | What was wrong | Now |
|---|---|---|
| `TestStalledDatabase` | **Both.** The wait of 60 s was the first version's mistake: it took rows whose flush had rolled back for unsent. But 39.97 s was the product's. A row that had spent 5 or 10 s in flights that gave up was handed to its session, which began a whole `backend-wait`. Two of four runs had such rows, refused after 35 and 40 s; up to 60 s was possible | A replay waits only until its row's `park-timeout`; `TestReplayIsRefusedWithinParkTimeout` fails without that. A valid row is excused only if the relay saw it leave before its link's first answer after the stall, no longer because it came early. A bad row of the first second is still excused, since a flush may have set it aside unsent. Six runs side by side on 4 cores took 30.2 to 30.7 s of the same 40, and a node that waits 45 s fails |
| `TestCopyCutAtEveryBoundary` | **The test, and not for the reason guessed.** A second round has 9 to 11 messages, by what its backend has prepared. When a shorter one followed a longer, the cut fell after the Sync, and the rows were rightly acknowledged. The changed test still failed so, once in seven cases on 2 busy cores, with no timeout | The cut falls on the last message at the latest, as in the shared flush's test. Cutting again after a timeout stays: it is as strict, since every boundary is repeated until it meets the old demands. It then passed 28 cases of 28 on those cores, and all seven fail a mutant that resends an uncertain flush |
| `TestLockedKeysTimeOutNoOtherUpsert` | **The test, but a limit of 400 for 200 was no remedy.** Beside 10 busy loops on 2 cores, 469 and 581 upserts timed out, every one while a direct insert took over 50 ms | The limit is 200 again. A timeout does not count if a direct insert at the same time took a fifth of it. 0.1.0 fails with 572 and 692, none of them excused; this build had 4 and 84. Beside 10 and 40 loops none counted, so on such a machine the test shows little. Three runs beside 20 loops failed: two in `initdb`, and the third's output was not kept |

The rest are as strict as what they replace, with three remarks:

- `TestRowsBlockedOnOneTableHoldUpNoOthers` now waits until one of its ten rows has had a turn, where it waited for all ten to be replayed.
- No cut test has a lone row that follows a failed flush of its own. Loads with bad rows and broken links reach that.
- `TestFullDisk` keeps its old 24 backends. What a full disk gives with more was not checked.

## Changed with the pool and the sessions

These were reviewed apart from their changes, by reading.

| Change | Verdict |
|---|---|
| `TestHungPrimaryHoldsNoClientForEver` became three tests, and the "hung" half of `TestSilentPrimary` demands success | The old ones demanded the fault: an error from a server that would have answered. As strict otherwise. The same 08006 is demanded once another primary is promoted or the backend is gone, and a stall must end in the true outcome. A client of a lone primary that hangs for good now waits for good, as it would directly |
| Tests that count on 24 backends ask for them; a full pool holds more transactions | Follow changed defaults. The counts are still exact |
| A steady login costs one cheap query, where it cost none | Follows the product. **Weaker in one way:** only the role's backend is watched on the wire, and the other queries are counted by the node itself |
| Waits for a line of the log; a replication login that is refused | Sound: the log is now written in the background, and replication is supported |
| Five tests of a backend's set-up, and `TestUnclearedBackendIsNotPinned`, are gone | The set-up is gone. `TestFailedScrubShowsNobodyElsesValue` fails each statement of the scrub in turn, which is stricter. A client's cancel that lands during a scrub has no test of its own |
| Three scripts in `vanished.txt`, and the event trigger's test, no longer ask for the owner's custom setting | **The old ones were right, and the new ones are weaker.** A custom setting that is made by a definition which comes and goes within one transaction is now lost to its own client. They still check that no other client gets its value, and that locks and built-in settings stay |
| `TestSessionWithoutAPinEndsRatherThanLoseState` takes an unseen lock; the tests of a pin for a locked table are gone | That pin is gone, and a new test demands that there be none. **Lost:** the case in which the backend is terminated while the session waits for a pin |
| A lock holder's inserts no longer merge | The old script demanded the fault. Merging must resume after the unlock |
| The script for the statement timeout accepts the proxy's own 57014, and `TestTimeoutOfABlockedRowIsTheServers` is new | The old script was wrong on a busy machine: a row whose time is up before it has a backend cannot have the server's context. It failed so again in this review. **The pair is weaker:** the new test repeats until one row gets the server's whole error, so a node that often lost the context would pass. The code, the message and the row's absence are still demanded every time |

## Changed last

Each was checked by a model that had not written the change.

| Change | Verdict |
|---|---|
| `TestStalledDatabase` stalls for 75 s, where it waited for 500 and then 1,000 refusals | The old test was wrong: rows in flushes wait for their outcome, and in six runs only 172 to 921 of the 1,000 clients were left to be refused in a wave. The new one fails a node that waits 45 s, or that never refuses one row in 100. At 65 s it passed one that forgets half of the second wave, which 75 s fails |
| `TestCopyCutAtEveryBoundary`, as above | As strict. The number of its new cuts after a timeout has no bound |
| `TestLockedKeysTimeOutNoOtherUpsert`, as above | It had also lost its limit of one upsert in 20, which is back. Lock waits of 200 ms and 2 s fail it. **Weaker:** any number of timeouts is excused while direct inserts are slow too. A mutant that does not note a blocked key during recovery passes |
| `TestTimeoutOfABlockedRowIsTheServers` | On the checker's advice it now uses `SET`, and fails an answer that comes early. **Still weaker** than the old script, since it tries again after the proxy's own error |
| The test of large inserts logs its clients in before it locks their table | Not checked apart. It failed once, with 17 rows refused after 30 s, most likely because 1,000 logins on a busy machine took that long. The demands are the same |

## Changed after `d1c7fe5`

Reviewed up to `7498c77` by a model that wrote none of them.

| Change | Verdict |
|---|---|
| `TestRowWaitsForAServerThatStallsForLong` came to accept 53000 on 17 and later | **The first version was right,** since directly the row is stored. `a0b6866` fixed the node, and the test demands success again |
| `TestPagingByTimeMissesNoRow` allows one miss in 50, and one in 500 only with one flush at a time | **Weaker** for the old load: 120 rows, where it was 12. The old limit was too near chance: in 20 runs 80 direct clients missed 2 to 10 rows, and in 40 the proxy's missed 0 to 18. Stricter in that no two rows of a commit may share a time |
| `TestFlushBackendKeepsItsTransactionLimit` expects a session value of 0, and a limit of 5 s for each flush | It follows the design, whose safety needs that 0. It no longer shows that the server has a limit, but `TestStuckFlushReleasesItsLocks` does: a mutant that sets none fails two of its cases |
| `TestCancelDuringReplicationWaitIsNoSuccess` terminates waiting backends until there is an answer | As strict. One attempt could fall between the first wait and the resumed one. It still demands an uncertain outcome |
| `TestShapesNamesTheTrueCauseAmongManyForms` inserts until the cause is named | The old test was wrong: a form's first rows may pass through unstudied. The false cause still fails it at once |
| The test of the server's log allows no error after an `ANALYZE` | Stricter |
| `TestThousandsOfPartitions`, `TestHowATransactionEnded`, and the tests of guards, settings and drivers' patterns | They only gain cases or versions |
| The remote login's stub, a renamed function, and `TestMain` of `internal/merge` | No demand changed. The check for leaked goroutines stays |

## Changed after `b0ac51d`

Checked by a model that wrote none of them. The reasons given are in [tests-that-failed-by-chance](bugs/tests-that-failed-by-chance.md).

| Change | Verdict |
|---|---|
| `TestMixedFlushCutAtEveryBoundary` reads from the relay which rows the broken flush had | The old test was wrong: a node may send two parked rows in two flushes, and the second is then rightly acknowledged. As strict: every boundary is repeated until a flush with both rows meets the old demands, and there must still be ten. A build that parks uncertain rows again failed all seven kinds of cut, on 15 |
| `TestClientsQueueForPins` unlocks in a Query of its own | The old test was wrong: within one Query the unlock comes before the commit, so the next holder could read the old count. As strict: the count must be exact, and 0.1.0 still fails it with 53300 |
| The drivers' `TestInserts` locks the table until its four rows are parked | By reading. The old test was wrong, since nothing made the rows meet. Each client must still share a commit. **A little weaker:** no test with real drivers now shows that rows share one while no lock is held |
| The audit allows for a wall clock that is set during the run | By reading. The old audit was wrong for such a run, though the failure was not reproduced. As strict while the clock is left alone. **Weaker otherwise:** the allowance has no limit and is not reported, so after a step of seconds no row counts as early or late. A client's times must still rise |

The weak tests of 0.1.0 were looked at again:

- `TestParkedRowsOutliveTheirBackends` no longer sleeps. It waits until the node has taken each row, and repeats until one was parked.
- The simulation drives the real flights and waiting room. It fails at its first seed if a flush's uncertain rows are parked again, or a lone row's.
- **Three tests in test/merging/mixed_test.go can still pass without reaching their branch.** A build that flushes one row at a time passes
  `TestMixedRowsAreNotEachOthersParents`, `TestMixedBatchMakesNoDeadlockAcrossTables` and the cases of `TestCasesInPairs` that were tried. One that
  merges no row passes the last two. `TestMixedTablesShareACommit` fails both builds.

## Changed with the fixes to sessions, logins and merging

Each was checked by a model that wrote none of them, by reading unless a run is named.

| Change | Verdict |
|---|---|
| `TestRotatedPassword`, `TestFullPoolRefusesSessionsAndStillInserts`, `TestEachClientGetsItsOwnEncoding`, `handover.txt`, `TestEveryLoneInsertCommitsDurably`, `TestStartupSettings`, and the tests of cached sequences and own parents in `plan` | The old ones demanded a bug. The new ones are as strict or stricter |
| `TestLoginsEndAsTheyWouldDirectly` | Two rows demanded a bug. Its first replacement lost the default rules, which have a mode again |
| `TestStuckFlushReleasesItsLocks` no longer resumes the node | Stricter, and fails with its fix taken out. **Lost:** what a node that resumes in time tells its client |
| `TestIdleBackendKeepsNoLargeReply` sends its 8 MB | As strict, and fails with its fix taken out |
| `TestSessionEndsRatherThanLoseALoginSetting`, `TestTheLeastRecentlyUsedStatementIsClosed`, `TestUnlistenFollowsSavepoints`, `TestClockLiterals` are gone | So are their mechanisms. Scripts demand the direct answer for their cases |
| The scripts of `vanished.txt` and the event trigger's test | They ask for the owner's custom setting again |
| `TestCommonWorkCostsNoErrorAndNoBackend`, `TestPingsAndResetsNeedNoBackend` | **Weaker,** as the product now spends backends on temporary functions and `lastval()` |
| `TestCasesInPairs` skips the pair with a temporary table | A pause now holds that client. `TestCases` still plays the case |
| `TestBusyListenersLoseNothing` | As strict, though two of its workloads now run only with conversion |
| `TestFailedScrubShowsNobodyElsesValue` | Unchanged, it had stopped testing anything, since its two clients no longer shared a backend. They do again, and a scrub without `DISCARD SEQUENCES` fails it |
| `TestBackendNearItsIdleTimeoutIsRousedFirst`, now two tests | **Weaker:** neither fails if the Sync for a backend that was never scrubbed is removed |
| `TestSteadyLoginsCostTheDatabaseOneCheapQueryEach` | The old one was not wrong. **Weaker:** a new tenant with a password may now open a backend, and no test bounds that |
| `TestStuckFlushReleasesItsLocks` and the drivers' `TestInserts` have their forms studied first | The old ones were wrong. The first is as strict. The second is **a little weaker:** it does not count a driver's first rows on a cold node |
| `TestRowBehindStalledProbesIsRefusedInTime` has a query without a call | The old one could no longer reach its demand. As strict: it fails if the time for which a client was not read stops counting |
| Two tests wait until a link is frozen | The old ones were wrong. As strict |

## Changed with the fixes to waiting rows

| Change | Reason |
|---|---|
| `TestLockedKeysTimeOutNoOtherUpsert` runs under a fake clock, in internal/merge | The old one checked speed: it wanted answers within 250 ms, where a starved machine took 110 ms at the median. The new one has the same clients, keys and timeout, also a slower server and a timeout of 50 ms, and allows no timeout where the old allowed 200. `TestReturningWaitersStopNoOtherUpsert` keeps the load on a real server, with no timeout for the free rows |
| `TestCasesInPairs`, `TestMixedRowsAreNotEachOthersParents` and `TestMixedBatchMakesNoDeadlockAcrossTables` repeat until their rows have shared a flush | The old ones could pass without that. Each round has the old demands. A build that flushes one row at a time fails all three, and so does one that merges none. One that parks uncertain rows again fails `TestMixedFlushCutAtEveryBoundary` and the simulation |

## Adapted copies of the finders' cases

Checked by a model that wrote neither. Both copies show their bug on 0.1.0, and pass now on 15 and 18.

| Change | Verdict |
|---|---|
| `wrong-failed-transaction-status-after-bad-row` goes on for up to 2,000 turns until it has cut once | As strict. It still plays the first 40 with the same demands, and cannot pass without a cut |
| `wrong-refused-statements-are-accepted` revokes `pg_advisory_unlock_all` from a role that the client has taken, not from its login | The original can no longer log in after that play. Six plays are unchanged. The seventh was weaker at first. [Its bug](bugs/unlock-all-needs-no-right.md) has since been fixed, and `wrong-unlock-all-succeeds-after-its-right-is-revoked` revokes the right from the login itself |

## Changed with the fixes to durable commits

| Change | Reason |
|---|---|
| `TestCancelsAroundCommit` goes on past 300 transactions until one has committed | On a busy machine the cancels could stop all 300, also before these fixes. It still needs a commit, and compares all of them |
| `TestSessionEndsIfItsBackendIsLostBeforeItsStateIsRead` holds the query that also names advisory locks | An earlier query now has the word by which it knew that one. It holds the same query as before |

## Changed after `4eb5ecb`

Checked up to `bfafd30` by a model that wrote none of them, by reading unless a run is named. This covers the changes under "waiting rows" and "durable commits" above.

| Change | Verdict |
|---|---|
| `TestReloadOfTheServerReachesEveryClient` and `TestServerReloadReachesEveryClientAndItsInserts` accept a row that ran under the old settings, in an answer that reports the new ones | **The old ones were right, and the new ones hid a bug.** No server answers a simple Query so, and psycopg reads the result by the style that is reported. After a reload from `SQL, MDY` to `SQL, DMY` it swapped the day and month of a `RETURNING` date; see [reload-was-not-reported](bugs/reload-was-not-reported.md) |
| `TestLockedKeysTimeOutNoOtherUpsert` has a fake clock | The old one checked speed. The new one had become **weaker:** it passed a build with lock waits of 200 ms, since the node now gives rows such lost time back. So at the model's usual speed each free row must again be answered within 250 ms. That build and one with 25 ms for 2 ms then have 100 or more late rows; in 62 runs of the real one no row took 100 ms. A build that notes no blocked key still passes. On a real server, no test now gives the free rows a timeout |
| `playMerged` plays a script up to three times | The old test was wrong, since no first row is sure to merge. As strict for replies, which are compared in every play, and for a line that never merges. **Weaker** for one that fails to merge only now and then, be it a first row or not |
| `TestOrdinaryWorkAndAnalyzeLogNoErrorOnTheServer` allows nine timeouts | The old one checked speed. As strict for every other error. **Weaker:** it passes a node that logs a timeout for some `ANALYZE`s but not for each. The log cannot tell those from a stall's |
| `TestDrainCutShortLeavesASentRowUncertain` keeps the end of a turn from the node | The old one was wrong: between turns the row is not sent. As strict, and it passed 8 runs with backends stopped for 900 ms |
| `TestRowBehindStalledProbesIsRefusedInTime` uses the extended protocol | The old one could no longer reach its demand. As strict: it fails a build that does not count the time for which the client was not read |
| `TestCasesInPairs` and two more tests of mixed_test.go repeat until their rows share a flush | Stricter. Each round's answers are still compared. The count of rows that were statements of their own is checked only in the last round |
| `TestSequenceCalls` no longer marks calls in `FROM` | Those fields are gone. The calls' positions are still exact, and the script "a call as a table" compares such queries with a server. As strict |
| The script "a lock is taken by SQL that comes from a table" runs `DISCARD ALL` before `pins 0` | It follows the product, which now keeps such a client pinned. **Weaker:** the unlock alone need no longer end the pin. A new line checks that the lock is free |
| `TestFootprint`, `TestDeclarations` | They follow new effects, and are still exact |
| `TestCancelsAroundCommit` | The old one was wrong. As strict, but if no transaction can ever commit it now hangs until the package's time limit |
| `TestSessionEndsIfItsBackendIsLostBeforeItsStateIsRead` | As strict |
| A cancel request behind HAProxy must end without a reset | Stricter |
| `make test` runs a third as many tests at once, with 60 minutes for 40 | No test or demand is lost. Races that only a starved machine shows are less likely to be met |
| The known issue `wrong-upserts-of-one-key-share-an-xmin` is gone | Rightly. Its case only counted the transaction IDs that were used, and the brief asks for shared commits. Each `xmin` that a client can see has one content, and an insert that returns or stores the ID passes through |
| The known issue `wrong-flush-makes-transaction-deadlock-victim` aims at a shorter moment | Its demand is the same |
| All others | They only gain cases or lines, or pass on a new argument |

## Changed when the spacing of polls was undone

| Change | Reason |
|---|---|
| `TestManySettingsOnALockedTableLeaveBackendsFree` is gone | Its fix [timed valid rows out](bugs/spaced-polls-timed-rows-out.md) and was undone. Its demand became the known issue `hang-many-settings-on-a-locked-table-slow-other-tables`. It was [fixed another way](bugs/each-setting-polled-a-locked-table.md) later |

## Changed after `bfafd30`

Checked by a model that wrote none of them, by reading unless a run is named. This covers the section above.

| Change | Verdict |
|---|---|
| `compareUnstalled` plays a round of `TestCases`, `TestDDL` or `TestDDLInPairs` up to five times, if it took over 500 ms and merged too little | The old tests were wrong, since rows rightly run alone behind a stalled study. As strict for answers, which are compared in every round. **Weaker** for a form's first rows: the next round finds the study done, so a node whose studies always took over a second would pass |
| `TestSlowStudyTimesOutNoRow` tries a new node after 57014 | The old test checked speed. Stricter in that the study must have been held, and any other error still fails it at once. **Weaker:** it passes a node that times such a row out only now and then |
| `TestLockedKeysTimeOutNoOtherUpsert` wants each free row answered within 250 ms | Stricter. The clock is the model's, and it passed 30 runs |
| `TestKeysMadeOfTheTimeDoNotCollide` repeats a round that lost one or two rows and merged none | The old test was wrong, since rows that pass through collide as direct ones do. As strict wherever a row merges. 0.1.0 still fails it, on 18, with 15 to 30 of 64 rows stored |
| The known issue `wrong-lastval-outlives-a-sequence-dropped-in-its-query` draws and drops in a procedure | Rightly. Its old play fails before `8c6555e` and passes now, and a script demands it. The new play fails on both builds |
| The known issue `wrong-lastval-fails-beside-setval` has one more play | No demand is lost. But **that play was right before `8c6555e`,** and now gets 55000. It is [the cost of that fix](bugs/lastval-outlived-its-end-in-a-query.md) |
| The known issue `loss-setting-made-by-a-new-cast` no longer names operators | Only its description changed. A script demands the direct answer for a new operator |
| The adapted copy of `wrong-haproxy-drops-cancels-and-logins-while-a-table-is-locked` puts its nodes into both backends of the example | The original could no longer fill in the example. The load and the demands are the same |
| The adapted copy of `crash-early-cancel-of-set-panics-the-session` cancels at every write, for four texts | The original can no longer reach its moment. The copy asks for more, but was **weaker** at finding the panic: in 1 of 6 runs on `a6f031b`. A second copy is the original with its `SET` inside a `DO`. That fails 5 of 5 runs there, and passes 5 of 5 now, on 15 and on 18 |
| `TestManySettingsOnALockedTableLeaveBackendsFree` and `TestExtensionsNoticesReachTheirOwnClients` are gone | **Both were right,** and their fixes were undone. The first was [fixed again](bugs/each-setting-polled-a-locked-table.md); the second is a known issue, whose case fails |
| `TestRowWaitsForAServerThatStallsBeforeItsNotices` became `TestRowWaitsForAServerThatStallsBeforeItsInsert`, with no extension's column | As strict: the stall and the demand are the same, and the round trip that the column caused is gone. `TestFlushWithAnExtensionsTypeCommitsWithoutItsNode` fails a build that has it |

## Strength restored

Both tests now fail a build that reports a new `DateStyle` behind a row in the old one.

| Test | Now |
|---|---|
| `TestReloadOfTheServerReachesEveryClient` | Has its first demand again: a returned row is in the settings that its answer reports |
| `TestServerReloadReachesEveryClientAndItsInserts` | Has two more reloads, in which its clients ask for `RETURNING` and have the first demand again. **Still weaker** without it, since such a row may count as [having come just before the reload](bugs/reload-was-not-reported.md) |
| The script "a lock is taken by SQL that comes from a table" | Unchanged, since a whole command from a table pins until `DISCARD ALL`. A new script takes only the expression from the table, and demands that the unlock alone end the pin |

## Changed to leave less to chance in test/merging and test/faults

The causes are in [tests-that-failed-by-chance](bugs/tests-that-failed-by-chance.md). These are the author's own verdicts.

| Change | Verdict |
|---|---|
| `compareUnstalled` is gone. A test that merges too little is played again on a new node, if the node reports a stall | Stricter for `TestCases`, `TestDDL` and `TestDDLInPairs`: a first row must merge in the play that counts. **Weaker** for the other counts of merged rows, which had one play: they pass a node that falls short only now and then, and has a flush of over 32 ms in that play. Answers are checked in every play |
| `TestSlowStudyTimesOutNoRow` accepts 57014 only if a whole timeout was lost before the study or after it | As strict as at first, but for such a stall. A build without its fix fails the first try |
| `TestOrdinaryWorkAndAnalyzeLogNoErrorOnTheServer` begins with ten `ANALYZE`s beside a lone client | Stricter: those may log no timeout unless a row took 800 ms. Beside the crowd it still allows nine |
| `playMerged` is unchanged | **Still weaker.** We could not show that a stall is the only reason for which a script's row may rightly not merge |
| Five tests of DDL under load run twice | Every answer is checked as before, twice. All rows must merge with one flush at a time. **Weaker** with many flushes, where nine in ten must |
| `TestPgx` and `TestPgbench` have 8 backends | The same load and demands. Their flushes no longer run side by side |
| `TestSkippedRowsAreNotRunTwice` allows 150 more IDs for each three seconds | The old one checked speed. A node that runs each row twice draws 3,500 too many |
| `TestLargeRowsMergeAgainAfterOneHasRunAlone` uses another key after its cancel | As strict for large rows. The same key is still used after a lock |
| `TestBatchMatesLoseOneWaitForEachBlocker`, `TestMixedTablesShareACommit`, `TestMixedFlushesNoticeDDLAndOutliveAnalyze` and `TestLastValuesOfASequenceAreNotWasted` bring their starting states about | The same limits |
| `TestBlockedRowsWaitAlone` has its form studied first | As strict for a batch. **Weaker:** its rows are no longer their form's first |
| `TestBorrowedPlanLendsNoRights` has a new node for each attempt | As strict |
| `TestLastValuesOfASequenceAreNotWasted` and `TestTransactionTimeoutEndsAWaitingRow` may be played again after a stall | Only for values before the last 8,000, and for an error that has the right code but is not `FATAL` |
| `TestGeneratedMixtures` compares times to a quarter of an hour | A stored row's age could pass 30 s between two runs. Every zone still shows, but **an error of a few minutes would not.** times_test.go checks to the microsecond |
| A fault test's first row may outwait its study, if it took a second and the node says so | A later row must then merge. Otherwise as strict |
| A cut is tried again if its flush gave up on a lock or a statement's time, as it was after `ANALYZE` | As strict: a boundary counts only with the old demands |
| Fault tests wait until a link is frozen, and have the form of a lone row studied first. The fleet tests have 15 s to make their tables | No demand has changed |

## Checked apart from their authors, after `4fda88e`

| Change | Verdict |
|---|---|
| `TestBarrierThatIsGivenUpLeavesNoProcess` became `TestBarrierOnAnotherBackendLastsAsLongAsItsClient` | The old one expected a bug, 08007 where a direct client waits. Stricter: the commit must succeed, and no wait may outlive its client |
| `TestNoSuccessLeavesBeforeItsCommitIsDurable` has a plain read in two queries | **The old test was right.** Its queries are now the known issue `hang-dynamic-read-waits-for-an-absent-standby`, which passes on `4fda88e` and fails now, on 15 and 18 |
| `TestLastvalRunsNoQueryForEachRow` counts scans | The old one read a text that now holds both ways. It fails a mutant that runs the query for each row. It allows a try that does so, as after `ANALYZE` |
| `TestChainedCommitHasItsBarrierOnItsOwnBackendIfThereIsNoOther` revokes one more right | The same demands. It fails a mutant without `settleBetween` |
| `TestNothingOfAnIntruderRunsAfterAPurgeThatIsPartlyUnseen`, `TestExpiredPasswordThrowsOutNoClient` and `TestTimeoutBehindAnUnreadResultEndsNoOtherClient` cut the links of idle backends | The old ones waited for the end of backends that a node now keeps. As strict: each fails a mutant without its first fix, in 8 of 8 subtests, 2 of 2 and 3 of 3 runs |
| `TestPingsAndResetsNeedNoBackend` sent any refused Parse again | **Was weaker:** it passed a mutant that sends each new form's Parse to the server. Now only the insert is tried again, on a new table, and that mutant fails |
| `TestBudgetShrinksWhileTheServerIsFull` accepts 53300 for a login under load | The old test was wrong, since the manual allows that, as the server does. **Still weaker.** We tried to demand that a later login succeed: in one of nine runs with 15 more logins, all were refused for a minute after the first refusal |
| `TestTransactionTimeoutEndsAWaitingRow` is played again for an error that is not `FATAL` | A row that its session runs rightly gets `ERROR` and then the close. Every play must now end the session |
| `TestLastValuesOfASequenceAreNotWasted` is played again for a gap before the last 8,000 values | The old one was wrong, since a flush that is sent again may leave a gap. The play that counts has the old demand |
| A cut whose flush got 55P03 or 57014 is made again | The old tests were wrong: a node that has read that error knows the outcome. As strict, by reading: each boundary still needs a cut with the old demands, and the audit covers the other tries too |
| `insertMerged` accepts a first row that has outwaited its study | The old one checked that a study takes under a second. As strict otherwise, by reading: a quick row must be in a flush, and a later one always |
| Fault tests wait for a freeze or a study, and the fleet tests start 9 s later | Each only prepares. No fault, load, limit or demand has changed |
| `lacks` plays a merging test again | By reading, a wrong answer still fails at once, and a count that always falls short fails all five plays. **Weaker** for one that does so now and then, as its author says |
| Eight known issues have narrower plays, and 20 are gone | Rightly. On 18, each new play fails on `4fda88e` too, and 26 of the old ones pass now. One got 55000 from a fix that was later undone, and has its old play again. One is in the next row |
| The adapted copies of `leak-purge-finds-no-backend-of-the-intruder` and `hang-shrunken-budget-locks-out-logins-and-console` | The first presses harder, since the role now keeps its backend against the original. The second accepts a budget that falls less far when a node joins, and keeps its old trigger for a reload. The demands are the same, and all pass |

`TestPauseLetsAtMostOneWritingSelectOfAReplicationConnectionThrough` took an unready node for a paused one, though a stall of a second could make its node unready. It now asks the console.

The first login of `TestBudgetShrinksWhileTheServerIsFull` got 53300 in one of seven runs with processes stopped for up to 2.8 s. We infer that the backend whose place it needed was slow to exit.
A new server and node now follow that error, four times at most. So the test passes a node that refuses such a login only now and then.

`TestLockTimeoutAtATableIsTheServers` failed 3 of 16 runs with stopped processes: the node's error for a Bind had a position, as the server's has when it must parse again.
For that step alone the position is no longer compared. A row that was not replayed must still come to get none.

Three tests lost a demand when their fixes were undone, and each is a known issue with a case: `TestManySettingsLeaveTheirLockedTableToOneTicket`, `TestSettingThatMayBeLostIsNotRead`,
and the `SET SESSION AUTHORIZATION` in `TestStuckFlushIsEndedForAClientWhoseRoleMayNotSignalIt`.

## Checked with mutants, after `7425a8a`

Checked by a model that wrote none of these tests. "Old" is today's test with that one change taken out.

| Eased fault test | What only the old one catches | Verdict |
|---|---|---|
| `insertMerged` accepts a first row that has outwaited its study | A study of 1.5 s: `TestNodeKilledBeforeReadingCommit` fails it with the old helper and passes it with the new. `TestPrimaryRestart` fails it with both | **Weaker,** for the speed of a study only. It still fails a mutant whose first row waits for no study. Left: studying the form beforehand would lose that demand, and no event can keep the server from stalling |
| A cut whose flush got 57014 or 55P03 is made again | A node that cancels a fifth of its shared flushes: the old `TestFlushCutAtEveryBoundary` fails it in 6 of 14 cases, and the new in none | **Weaker** in that, though such a node gives no wrong answer, and `TestOrdinaryWorkAndAnalyzeLogNoErrorOnTheServer` fails it. Left: the flush's limits of 800 and 25 ms are not settings, so no set-up rules out a stall that reaches them |
| `TestLostReplyIsNotResent` has five attempts for a first row | By reading, a first row that passes through only now and then, if each such attempt takes over 500 ms. The new one still failed a mutant in which a quarter of the nodes do that, in 3 of 66 cases | As strict for 08007 and the single copy, which every attempt demands. Left: a form that is studied beforehand is the test's next case, not this one |
| The fleet tests start 15 s ahead, not 6 | Tables that take 7 s more to make | As strict otherwise: it fails a report that gives up at a restart. Left: a run's start is a time of day, which must be chosen before `Report` makes the tables |

A mutant whose flush parks its uncertain rows again fails the shared, mixed and `COPY` cut tests in all 14 cases each, `TestParkedRowsOutliveTheirBackends` on 15 and 18,
and all 66 first inserts of `TestLostReplyIsNotResent`, where the row is stored twice. One that replays a lone uncertain row fails all 14 cases of `TestReplayCutAtEveryBoundary`.

| Change | Verdict |
|---|---|
| `TestTransactionTimeoutEndsAWaitingRow` demands the session's end (`47431c6`) | Stricter. That demand alone fails a mutant that sends the `FATAL` and goes on |
| `TestPingsAndResetsNeedNoBackend` has a new table for each attempt (`47431c6`) | Stricter. It fails a mutant that sends a new form's Parse to the server |
| `TestPauseLetsAtMostOneWritingSelectOfAReplicationConnectionThrough` asks the console (`47431c6`) | As strict. It fails a mutant that lets every such `SELECT` through |
| `TestBudgetShrinksWhileTheServerIsFull` tries again after 53300 (`058f6d0`) | It fails a mutant that never gives a login an idle backend's place. **Weaker:** it passed six runs of one in which half of the nodes never do. An attempt includes `initdb`, so it always counts as stalled. Left, since the cause of the failure was only inferred |
| `TestLockTimeoutAtATableIsTheServers` does not compare a Bind's position (`ed3cf77`) | **The old test was right** about a replayed row, which became the known issue `wrong-bind-at-a-locked-table-gets-a-position`. As strict for the node's own error: it fails a mutant that always gives a position, and one that gives none for a Parse |
| `TestWaitForItsTableLeavesARowItsExcuse` demands that no credit be lost (`8400670`) | Stricter. Without its fix it failed 47 runs of 50 |
| `TestRefusedLoginLiftsNoFence` (`db2803f`) | An addition. Without its fix the row is stored on the old primary, and the test fails |

| Test that had not been seen to fail | With mutants |
|---|---|
| `TestShortTimeoutOfABlockedUpsertHasTheServersContext` | **It passed without its second fix,** since it tries until one error has a context, and now and then a row of 10 ms reaches the server again. That case now needs an error of the node's own, and fails without the fix. The first fix, a wait of 25 ms for 100, can be undone unnoticed: the second then gives the same context |
| `TestRememberedPasswordStandsInOnlyWithoutAPrimary` | It fails if the remembered password never stands in, and if it does so while the database is up. It passed a mutant that lets it stand in after any error, and has a case for that now |
| `TestKindOf` | It fails the code before `198c891`, and seven of eight mutants that each lack one rule. It has a row for the eighth now, a text that cannot be read |
| `TestBackendWithManyCustomSettingsSuitsOnlyThoseWhoHaveAll` | It fails a `Suits` that is always true. The old search fails it only by the package's time limit |

Every test that a file in bugs/ names exists, but for three that those files call gone.

Three limits in the manual were compared with the promises of 0.1.0:

| Limit | Verdict |
|---|---|
| A restart ends idle clients whose password has been set again | **A broken promise.** Its case passes on 0.1.0, and is now a known issue |
| Go's TLS refuses some certificates that libpq takes | **A broken promise,** that only the address changes. It is now a known issue. The case covers the server's certificate, not the node's |
| A statement that is held during a move gets 28P01 if the roles were made anew | A limit. 0.1.0 said that clients of a role that is made again are disconnected, and a direct one loses its connection too. On 15 and 18 the held statements did not run, their sessions ended, and a new login worked at once |

## Changed from `7425a8a` to `03a08eb`

Checked by a model that wrote none of these changes, by reading unless a run is named. Tests that are not named only gained cases. The three tests that
the section above made stricter were changed by that model. Another read those changes: each only adds a case or a demand.

| Change | Verdict |
|---|---|
| `TestCancelRequestIsDeliveredAndThenClosedThroughItsTLS` records `CloseWrite` for `Close` | It follows the product, and is as strict: it fails a mutant that does not end TLS, and one that ends it first. A node that then does not wait for the client passes it; that is left to `TestEncryptedCancelEndsInOrder` |
| `TestStuckFlushIsEndedForAClientWhoseRoleMayNotSignalIt`, `TestUnaskedGoodbyeIsFollowedByTheClose` and `TestSkipOnAReplicationConnectionMakesTheRowThatItMetDurable` share their bodies with new tests | The same steps, limits and demands |
| Five known issues have narrower plays: the deferred key, the busy parent, the closed catalog, the setting that misses a reload, and the `SELECT` in an outage | Rightly. On 18 each old play passes now, and each new one fails. The first four new ones fail on the build before these fixes too; the fifth was not run there. The first two fixes were then undone, and their old plays are back |
| Fifteen known issues are gone | Thirteen of their cases were run again and pass, on 15 and 18 where they apply. `hang-limit-lowered-below-the-pins-stops-other-clients` can no longer run, since its reload is now refused. The case for HAProxy was not run |

## Changed from `03a08eb` to `adbb1a0`

Checked by reading, by a model that wrote none of these changes. **No Go test or script that `7425a8a` had is weaker, and none is gone.** All that lost a play or a demand here was added after that commit.

| Change | Verdict |
|---|---|
| Gone with their fixes: `TestChildrenOfABusyParentDoNotTimeOut`, `TestLiftedDefaultEndsNoReaderWhoCameAfterThePromotion` and `TestPauseIsNoTransactionTimeOfAMergedInsert` | Rightly. Each bug is a known issue again, and its case is the same as at `7425a8a` |
| Gone with their fixes: `TestLoginsWorkOnceAFullServerHasAFewPlaces` and `TestDrainClosesOnAClientThatGoesOnAfterItsRefusal` | Rightly. They are the known issues `wrong-logins-are-refused-after-a-full-server-has-room` and `wrong-drain-fails-every-statement-of-a-reader-for-30-seconds` |
| `TestStatementTimeoutSparesAWaitForADeferredKey` is gone, and `TestStatementTimeoutEndsAWaitAheadOfADeferredKey` has its place | The two plays in which the wait is spared went with the fix; `wrong-deferred-key-wait-times-out` is as at `7425a8a`. A locked partition is new. **Lost with no case:** the play for `transaction_timeout`, and the demand that a row which timed out is not stored |
| `TestCustomSettingFollowsAReloadUnlessItIsSet` lost three plays that reset the setting, and the dynamic SQL of a fourth | **Weaker than at `03a08eb`,** with the part of the fix that was undone. `wrong-custom-setting-misses-a-reload-after-reset` plays `RESET`. `RESET ALL`, `DISCARD ALL` and the dynamic SQL are named in the cases, and not played. It gained six plays in which the client must keep its value |
| `TestDrainRefusesEachRequestOnceAndNoBareSync` sends a second request, and a Query and a Terminate behind its bare Sync | Stricter in that the second request needs its own error, and the Query no answer. The Terminate now brings the close, so it no longer shows that the node closes by itself after that Sync |
| The script "a seed that dynamic SQL takes from a value" is two scripts | Each still demands its pin and its seed. **Weaker than at `03a08eb`** in that two clients need not have such a pin at once. That follows the product, and is the known issue `loss-backup-of-a-sql-runner-is-aborted-when-pins-are-scarce` |
| `TestClosedCatalogLosesNoSettingOfAFunction` has more functions, and locks a second table | Stricter |
| `leak-origin-whose-function-is-named-by-a-table` is gone | `TestOriginThatNoTextNamesReachesNoOtherClient` has its play, and asks other sessions for the origin in place of decoding their rows. What is left is `leak-backup-whose-function-is-named-by-a-table` |

The 37 tests that are new since `7425a8a` were read for ways to fail by chance, and none was found. Thirty were also run on 18 while their nodes were stopped for 250 ms at a time, for most of the run:
the 27 of test/sessions, test/access and test/merging twice, and three of test/operation/parting_test.go eight times. All passed.

## Changed since `26056ac`, with the redesign

Checked by a model that wrote none of these changes. It read the diffs of the fault, driver, access, operation, merging and session tests, and of every case that moved.
It also ran the old text of each of 45 cases that were edited or deleted on the new build, and the new text of 19 of them on `26056ac`, with PostgreSQL 18.
Later edits were only read. Of those 19, 18 showed their bug there; the other needs PostgreSQL 19. Of the internal tests of `merge` and `classify` that were replaced, it compared only the names and the simulation's diff.

**No change hides a lost, doubled or undurable row.** Several tests demand less, because the product does less.

| Change | Verdict |
|---|---|
| Patient limits for all test nodes, in place of retries and excuses | Stricter: each demand fails at once. But only `merge`'s fake clock and the campaigns now meet the default limits |
| `TestFlushCutAtEveryBoundary` outwaits locks, and accepts no timeout | Stricter |
| `TestRowBehindStalledProbesIsRefusedInTime` stalls a reset, and parks its row by `PAUSE` | As strict, with the same time limit |
| The fault tests of locked tables count exactly 12 and 9 waiting backends | As strict |
| Batches are gathered by `PAUSE`, not by a lock | The same assertions. DDL still commits while a flush waits for its lock |
| `SHOW synchronous_commit` is `on` where only a default is lower | Follows the product. The crash and the wait for the standby are checked as before |
| The tests that cancelled the statement ahead of a commit | That statement is gone, and `TestNothingRunsBetweenTheLastStatementAndItsCommit` shows so. Nothing tested that a barrier keeps `remote_apply`, and it [did not](checking-the-redesign.md#what-was-found) |
| `TestNoSuccessLeavesBeforeItsCommitIsDurable` lost an `UPDATE` of no rows, and `hang-no-op-waits-for-an-absent-standby` two sentences | Weaker only about waiting. That `UPDATE` got a case of its own |
| `TestNothingLeaksPastABlindProof` | **Weaker in kind.** The blind hint called every statement harmless, and the scrub still had to catch all. The blind proof calls every statement unproved. No test can show the old property, since a wrong proof now does leak |
| The tests of the waiting room and of excuses; `TestMixedRowsOfLockedTablesStayParked` and `TestDockedClientsTimeOut` | Their mechanism is gone. **Weaker by a stated limit:** a parked row obeys no timeout of its client's |
| `wrong-crowd-behind-one-lock-times-out-late` and `hang-lock-timeout-ends-few-waits-for-a-locked-table` are gone | **Not fixed, but stated.** In one run each, 283 of 300 rows outlived a 100 ms timeout behind a 200 ms lock, against 170 on `26056ac`. Each got its true outcome |
| `wrong-children-of-a-busy-parent-time-out` has 4 s for 1 s, and 250 clients for 45 | A changed limit and workload, but sound: the old text passes on the new build, and the new one fails on the old |
| Six tests in which `PAUSE` let a lock's holder through | Their mechanism is gone. `PAUSE` now disconnects where it waited, and the new tests demand that no row is stored |
| The cases in which `PAUSE` must return wait for 60 s, not 10 | That let one wait out `session-silence` unseen. The case now sets that to an hour, and so showed [a race](checking-the-redesign.md#what-was-found) |
| Two tests of statements that were set aside after a refusal | Their mechanism is gone; such requests must now get FATAL, with nothing stored |
| `loss-killed-node-confirms-a-postgresjs-insert-that-never-ran` checks only for a close | Narrower, but it fails on `26056ac`. Real inserts through killed nodes were right in this check |
| Five cases of old passwords, and those of Laravel, HAProxy, an RSA-PSS key, a lifted fence, a renamed label, a replaced type, a refused `SAVEPOINT` and an unproved `SELECT` | **Not fixed, but stated;** their old texts still fail. None loses a row, but for Laravel's copy and postgres.js 3 behind a resetting balancer, which happen with no proxy too |
| `hang-pgpass-line-of-the-second-host-is-ignored`, and four tests of a change of cluster | They now promote a standby, or pause. Same assertions |
| The two cases of a hardened role, `TestHardenedCatalog` and three scripts no longer demand no pins | **Weaker, with the product:** unproved code now pins. The answers are checked as before |
| `TestKnownPartitionsAndNewSavepointsNeedNoLookUp`, and two tests that wait for a round with no probe | Weaker about cost only |
| The budget's tests count 18 of 24 backends, not 22 | They follow the fixed reserves |
| `startStandby` and `followsSwitchover` wait for the standby to catch up | A changed timing, but sound: promoting a standby that lacks commits now ends all clients, which other tests demand |
| `eachLoad` outwaits locks, and demands that all rows merge; a few plays that 19 refuses are left out there | As strict, or stricter |

## Changed since `bc7646c3`

Read by a model that wrote only the changes in the last two rows. It also ran the old text of three rewritten cases on the new build, and the new text of two on the old build, with PostgreSQL 18.
**No test demands less about an answer, and no fault test has other limits, timing, workload or seed.**

| Change | Verdict |
|---|---|
| `wrong-own-notification-without-a-mark-on-19` is fixed, and has six plays for one | Stricter. Its old text passes now, and its new one fails the old build |
| `limit-error-of-the-node-names-no-source-line` became `wrong-error-of-the-node-names-no-source-line` | Stricter, and fails the old build. The old text fails now, since it demanded that a field be missing |
| `loss-setting-made-by-a-definition-that-comes-and-goes` and `hang-dynamic-read-waits-for-an-absent-standby` have more plays | Both are still open. Each keeps its first play |
| `wrong-statement-timestamp-is-later-than-now` has no autovacuum | It still shows its bug. The hang that kept it from running has a case of its own |
| `TestOutageAllowsOneOwnDialAtATimeEverMoreSlowly` is of one node in a hundred | The same demands. They no longer hold for few nodes, which dial sooner by design, and have a new test |
| `TestGeneratedTriggers`, `TestInsertsWithTriggers` and the dock's tests use helpers; two tests read docs/monitoring.md; `advise` gets one more statement | As strict, or stricter |
| Three cases wait for an event; the servers of test/access have no autovacuum; one case of `TestDDL` is `serial` | The same demands; see [patient-tests](patient-tests.md#a-server-that-is-late-on-purpose). No second reader has checked these |
| 35 more tests are in test/long.txt | Unchanged, and CI runs them |

## Changed since `66b5a6c3`

Each row was read by a model that did not write the change.

| Change | Verdict |
|---|---|
| `TestPagingByTimeMissesNoRow/many` allows 1.5 times the misses of direct clients at its rate, if that is over one in 500 | The sum is right, and the limit is as before up to 26,700 rows/s. **Above that it is weaker,** in step with the rate, but so is what a direct client gets. Stricter in that each time must lie between send and reply. Times that a commit shares still fail it at any rate. The rate of the run that failed was not kept, so it is not shown that this run would pass now. Read, not run |
| `wrong-unproved-code-lets-a-killed-nodes-write-commit-in-a-pause` is fixed, and lets `PAUSE` fail if it names the orphan | As strict about rows, and has a second round. **Weaker in that `PAUSE` may now fail,** in the control too, where nothing should stop it. Read, not run |
| Four Go tests, two cases and the fault campaign's primary have `track_commit_timestamp`; test standbys have a slot | Their demands are the same, but **on a server that is not the default.** With the default a crash now ends idle clients, which one new test demands. No campaign under load runs with the default. Read, not run |
| The synchronous footing of the failover tests has a third host | Stricter |
| `loss-functions-that-were-held-briefly-...` and `loss-unread-code-that-was-held-...` are fixed, and accept 40001 | As strict about rows: each accepted one must be stored. Neither control may be refused, and the first has a second play. Read, not run |
| Test nodes have `max-hold=1h`, and tests of that refusal pass `1s` | Those demand the same. **All other tests no longer show that the default refuses nothing of theirs** |
| `TestWritesWithUnknownRivalsKeepInStep` has other holds | It follows a stricter rule: a write that it let pass is now refused |
| `wrong-first-projection-...` is fixed, and accepts 40001 | Stricter. The old play is its "later read", a refusal must store nothing, and none is allowed without a correction |
| `leak-settings-name-reaches-others-...` and `TestRotatedPasswordWithAnotherClientsCustomSetting` accept 28000 | Stricter about the answer, since the test had taken `''` for NULL. A read that fails was not allowed before |
| `wrong-client-outlives-a-copy-...` and `wrong-unrelated-reload-ends-a-client-...` are fixed | Each keeps its play, and has more |
| `TestUnreadableCodeEndsTheValues`, `TestOrderOfStudies`, `TestStudiesOfALockedTableLeaveRoomForFlushes` | Stricter. The first had demanded the bug. The last no longer reaches the limit on one login's studies, which the second covers |
| `TestConsoleForgetsOnlyThePasswordThatTheNodeWasRefused` admits the present password in an outage | The old one is still refused, which is its subject |
| The campaign's judge excuses 57P01 in a failover after a statement that passed through | **Weaker about who may be disconnected,** for any such statement since the fault began. As strict about rows. It also has a new demand: no client stays across a crash with no evidence |
| `TestUnlikeClientsGetWhatTheyWouldAlone` first ran a block with a late reset for each role | **Weaker:** that ended all lending to blocks before the comparison began. Undone. It now allows each role a 40001 in one round, and demands that such a block leaves no row |
| `TestClientThatCanGetNoBackendIsEndedBeforeAnythingRuns` has options that are not ASCII | The same demand, of a client that is lent no backend. One with ASCII options is now served, which a case demands. Read, not run |
| `hang-some-of-many-busy-roles-...` is fixed, and is among the timed cases | Its play is unchanged, but **CI no longer runs it.** Two tests of the ledger cover the rules, and none the outcome. Read, not run |
| Test nodes have `backend-affinity` off | The old tests change backends as often as before. **So few tests meet the default,** which is on |
| `TestFaultsMeetARidingRead/pause`, which is new, failed when other tests' DDL sent its convoy again, and then took the answer after `RESUME` | **Weaker:** a node that always held the read back would pass. As the reader asked, the first demand is back on a server of its own, in `TestPauseLetsARidingReadEnd` |
| `explain` of `SELECT lower('A')` must say that it merges as a read | Follows the product, and is as strict |
| `hang-tenants-with-a-search-path-at-login-...` is fixed, and is among the timed cases | Its play is unchanged, but **CI no longer runs it.** `TestLentBackendsAnswerAsDirectOnes` counts the logins that caused it. Read, not run |
| `TestFloodLeavesAQuietQueueItsLatency`, which is new, has a quiet queue of 200 rows/s in place of 500 | **Weaker,** in step with the product: a queue of 500 rows/s is no longer spared the flood's wait. Read, not run |

## Changed with bookmarks

A model that did not write these read each against the old one. It ran none of them.

| Change | Verdict |
|---|---|
| The campaign's judge excuses 57P01 only for an answer from behind the last confirmed commit | Stricter. The old one excused any statement that had passed through since the fault began, and also in a silence, where no primary is lost. A merged writer is never excused, which a new test shows. As before, it does not demand that a reader of a lost commit is ended; only the cases do |
| The judge of the Patroni test takes the same rule | **Weaker,** in step with the product: it had allowed no 57P01 outside a transaction. It dates the leader's end by the middle of the outage, so it excuses too much if the leader works past that, and all if no row had merged. Stricter in that it reports each failure |
| The tests of quorums are gone, and `TestClientsStayOnlyOnEvidence` has other rows | They tested what was deleted. The rows that refuse a copy, a stranger and a skipped timeline are kept. Namesakes now have a case with real servers. **The cascade has lost its row,** since the successor's own log now decides. A clean restart is still demanded in `test/access` |
| `hold_checks` matches another row | The same point of the check, and it fails if nothing matches |
| `TestPauseLetsARidingReadEnd` waits for the pause to begin | Stricter |
| `TestNothingLearntOutlivesACrash` goes on with a second client | Stricter about the first, which must be ended. The node's own memory is tested as before, but no longer a client's that has met the lost definitions, since none can stay |
| `TestSessionOutlivesACutBehindAPlainStatement` finds its statement in any message | As strict: the same cuts behind the first ReadyForQuery, at least 20 of them, and no failure allowed |
| `TestDoubtNeverBecomesAPromise` has its rows in the new model's terms; `TestReportedStatementsHoldNoValues` is a row of `TestRedactShowsNoValue` | The same demands. **Only their author has read these** |

New triggers against the bookmarks found three faults, which are fixed. One connection drew the same `nextval` twice across a failover, and again across a lone server's crash, and a client outlived its `PREPARE TRANSACTION`.
These did not break them: seven pipelines that show a lost row behind a local answer, draws through a function, a view, a default, `EXECUTE` and vouched code, and a lost default whose transaction ID the successor gave to another.

## Changed with the refusal of held code that runs unseen SQL

A model that did not write these read each against the old one, and ran the two cases on PostgreSQL 18.

| Change | Verdict |
|---|---|
| `loss-unread-guard-that-was-held-lets-an-older-write-win` is fixed, with `--max-hold 1s` | Stricter: a refused call must have no effect, and only 40001 may refuse. The direct run that went had judged nothing. As before, a node that refused all held calls would pass |
| `loss-unread-code-that-was-held-meets-under-a-rounded-time` has its function in another language | The same demands. **Weaker,** in step with the product: a held `EXECUTE` of a table's text is now refused even where no key has a time, which this case had forbidden |
| `late.sql` calls its language `plv8` in place of `other` | As strict for a known language. An unknown one is now always late, and has a line that says so |

## Changed with the trials of solo rows, the wait for late packets, and cheaper tests

A model that did not write these read each against the old one. It did not run them.

| Change | Verdict |
|---|---|
| `TestRowsGoSoloUnlessTheirTimeMayDecide` sums its solo rows over the passes | As strict: each of the two must still go solo, and the three others never |
| Two tests wait only for advisory locks with one key to go | As strict: they take no other kind |
| One direct connection answers for the crowd's six clients, with `DISCARD ALL` between | As strict: no setting that the probe reads outlives that |
| Roles are made once, databases are copied by file, and servers get huge pages | No demand changed |
| Two cases of a killed node's commit in a pause block it by an advisory lock | As strict: `PAUSE` must succeed, and no row may follow |
| `wrong-killed-nodes-kernel-resends-a-commit-in-a-pause` lets `PAUSE` fail | **Weaker,** in step with the product, but only with 55000 that names the backend, and it must succeed afterwards. No row may be stored either way |
| The test of orphans drops the idle transaction that was cleared; the seal's must outlast two runs | The first rule was reversed on purpose, and a case now shows the new one. The second is stricter |
| `TestDefinitionsComeAndGoUnderLoad` lets each client get 55000 once, and connect again | It always let a client lose its own mark, which [is now refused](settings-in-doubt.md) in place of that. A rehearsal failed on that refusal. As strict on others' marks, and a refused use does not count |
| `TestDefinitionsComeAndGoUnderLoad` takes only the 55000 that says "may have lost a setting", and dials the spare client ahead | Stricter. A use may now fail only as it can directly in a race with the `DROP` |
| `TestDDLKeepsNoMemory` samples the heap just after the memo of the catalog's answers has been emptied | As strict: 8 KiB for each change, over 100 in place of 60. The memo is emptied every 10 s by design, and made a sawtooth of 3 MB. A diff of two heap profiles had 96% of a tooth in the readings of tables |
| `TestListenerIsToldWhenItsOwnBackendSendsTooMany` runs on a node without a state folder | As strict there. With a disk the listener now gets all, which a case shows |

## Changed with the locks of a flush's reach, and with hot keys

| Change | Verdict |
|---|---|
| `TestFunctionReplacedInsideAFlushCommitsNothingAndLeavesNothing` waits for a key in place of a table, and expects 40001 | **Weaker,** in step with the product: rows that may have run code which no rollback undoes [are not sent again](nothing-runs-twice.md). It had also lost its check that rows which are sent again get separate transactions. `TestFunctionReplacedInsideAFlushSendsItsRowsAgainApart` now has that |
| `TestShortTimeoutFailsNoRowBehindOthersLock` gives its crowd twelve locked keys in place of one | It had become weaker without a change: the rows of one key now take two backends, and left others free. It now waits until the crowd queues for a backend |
| `TestDockedClientsReadRidesWithoutACrowd` is now `TestDockedClientsReadMergesOnlyInACrowd` | Its rule is [deleted](six-times-direct.md), so the demand is reversed. The model that checked it found that no test was left of a docked client's merged read seeing its own write. That was then restored, with `convoy-from = 0` |
| The rig of `internal/plain` starts past the 64 objects that a new node reads again | As strict for versions. Only two of its tests cover the reading again |

## A computed sequence in a large catalog

`TestLargeCatalog` allowed 3,000 rows of `pg_sequence` for six draws. Five keep that bound. The sixth computes its sequence's name, and may now cost two scans: [only a look at all sequences finds such a draw](bugs/error-currval-fails-once-a-database-has-over-64-sequences.md).
## A second reading of all changes since 0.4.0

A model that wrote none of them read what had been changed or removed in the tests of efbb7cd9, up to 6f0bb9be.

| Change | Verdict |
|---|---|
| `TestBusyLinkCatchesUpAfterAStall` drew more clients | **The old test was right.** It has both draws now. The one world that stays late is an expected failure, and must keep its rate |
| `TestLinkWithRoomHoldsNoReply` asked for 10,000 replies in place of 15,000, and lost its 4,000 clients; the test of a useless window lost its 40 ms | Wider than needed, and restored. Only the world with jitter, whose own pace allows 14,900, has a limit of 14,000 |
| `TestFunctionReplacedInsideAFlushCommitsNothingAndLeavesNothing` expects 40001 | The old test was wrong: it demanded that code run twice which takes a lock and draws a number. But the new one passed if those rows were refused for good. Each next try must now be stored, alone |
| `TestShortTimeoutFailsNoRowBehindOthersLock` | Stricter: the same demand, and it now shows that no backend is free |
| `TestDockedClientsReadMergesOnlyInACrowd` | The old one demanded a choice made for speed, which is gone. Each answer is still checked, merged and alone |
| `TestUnlikeClientsGetWhatTheyWouldAlone` allows no 40001 again | Restored |
| `TestPreparedTransactionEndsWhoeverWaitsForIt`, `TestRefusalIsJudgedByTheStatementsThatWouldHaveRun` | As strict. A lone read now has a kept place, so they fill the pool in another way |
| `TestCopy` asks a batch without its DDL whether it copies; the drivers' rows are gathered by a sequence's lock; `TestUpdateOfALockedRowWaitsAlone` waits in a flush | They follow the product, with the same answers |
| The tests of lent backends | Stricter about answers: 40001 is left only for a role that can open no backend. Fewer statements must borrow |
| Three cases of failovers let the operator name the standby | The node now refuses one that lacks commits. The client must still be ended |
| The tests of a hazard's slack and of `timeless`; that of a certificate's purpose | The first two became `grain:` and `slack:` in late.sql, and the last moved to `certs`. Not matched row by row |

## Cases that a refusal satisfied

We searched the fixed cases for 40001, 0A000, 28000, 55000 and 57P01, and for a reply that may fail. Those that might get 0A000 or a failed `PAUSE` were run on 15 and 18, to see what the node answers today.

| Cases | They now also demand |
|---|---|
| 11 of late writes, which may get 40001 | The same write, when nothing holds it, succeeds and is stored. `Wire.insist` repeats it for up to 60 s, since a busy machine may hold it. It replaces five loops that had no end |
| 4 of migrations under an insert, and the read that meets a new policy | The next try succeeds. Two now count their rows, and one had ignored its replies |
| 5 of prepared statements and temporary types, which may get 0A000 | It works once it is prepared again, once its table is back, or without the trigger |
| Two of casts on lent backends, and `'n\ow'` | The direct answer, which the node gives today |
| The client that a reload ends | A new one stores the right time |
| 4 in which `PAUSE` may fail | Only with 55000, and it succeeds once the fault has ended |
| 4 in which an order for all nodes could fail | It succeeds |

The others already demand that ordinary work succeeds, or that a refusal names its reason.

One showed a false error that it had always excused: [a function's `EXECUTE` between two `LOCK`s](../test/known/cases/error-function-cannot-execute-a-statement-between-two-locks.py). That is now an open case, and the call must succeed without them.

## Failovers, orders and upgrades

| Test | Change |
|---|---|
| `TestSuccessorIsTakenIfAndOnlyIfItHasTheCommits` | It works out what a node may ask for, which it took from the node. It now also demands a lease's commit beside a synchronous standby, and lets a node ask for that lease's place while the other standby is silent. In a third of the seeds a second node chooses |
| `error-upgrade-by-the-changelog-ends-all-clients-for-a-changed-url` | It upgraded from an older program, which ends its own clients, and was skipped in CI. It now upgrades from this one, changes the database too, and checks each client's setting |
| `error-node-takes-its-own-stop-for-an-outage-of-the-primary` | Four nodes are stopped once, each behind an answer that is on its way. One used to be stopped three times, in 45 s |
| `error-pause-all-nodes-fails-behind-a-new-dump-after-a-clean-upgrade`, `tool-explain-says-merged-for-reads-that-never-merge` | Stricter: a transaction is open across the upgrade, and a role lacks the right |
| Those of `explain`, the URL, the unlogged table, and the refused node that can get no backend | They no longer run under the default limits, and were right under those once |

## When only merged statements came to borrow

[A second reading](#a-second-reading-of-the-changes-after-6f0bb9be) is below.

- The tests of borrowed leases in `lent_test.go` now have the server refuse the tenants' logins first, since [only then](borrowing-without-refusals.md) does a statement that passes through borrow. Tenants whose logins work may get no error at all, where 40001 was allowed.
- `TestLendingWaitsUntilFunctionsAreLeftAlone`, and the half of `TestLineKeepsItsOrder` that diverted requests, went with their mechanisms.
- `wrong-read-gets-an-empty-text-for-a-setting-that-the-role-has-gained` accepts 55000 for a bare read. Its old check is the open `error-read-of-a-setting-that-the-role-has-gained-is-refused`.
- `error-temporary-tables-elsewhere-get-an-unset-setting-refused` has one client in place of a crowd, and shows the bug each time. The crowd still [met it once in six runs](bugs/error-temporary-tables-elsewhere-get-an-unset-setting-refused.md), and has no case now.
- `hang-role-with-nested-loops-off-waits-seconds-for-each-new-backend` fails for any compiled query, and no longer compares times.
## Older weaknesses, read again

| Weakness | Now |
|---|---|
| `TestBudgetShrinksWhileTheServerIsFull` passed if every login under load got 53300 | One must succeed while the server is full. The first did in 38 runs of 38 |
| Tests ran only with raised limits, and campaigns only with `track_commit_timestamp` | CI has runs with the users' limits, and a campaign draws that setting |
| The flood's quiet queue has 200 rows/s, not 500 | **Not restored.** At 500 its p99 in the model is 10.1 ms, against 1.45 alone. That is a price in speed, within the 10 ms that a row may wait for company, and no answer depends on it |
| The judge of the Patroni test | Sound on 57P01. **It excuses 08006 and 08007 at any time after the fault,** also for a request that was sent long after the promotion. Not changed, since we did not run it |
| Failover tests have `USE` or `upstream-fenced`; six cases vouch for `pg_backend_pid` | The old tests asked a node to guess, and to share a backend whose ID a client knows. Each still forbids the wrong host, or the wrong process. Judged from [their list](reading-the-owners.md), not case by case |
| Plays end at a 55000 of `lastval()`; a merging test gets five plays; the reloaded zone may take 60 s | Left. The first needs unreadable code ahead of it. The others only forgive slowness, and a wrong answer fails at once |
| CI runs none of the timed cases | Left, and they are now 57 |

## A second reading of the changes after 6f0bb9be

By a model that wrote none of them, up to ef43f4bf. It read the changes to Go tests that existed, and the cases that are named here. It ran none of the old ones.

| Change | Verdict |
|---|---|
| `TestLargeCatalog` | **Weaker about cost,** for a computed name only. The old bound held only since the node looked at 64 sequences, and refused a valid `currval()` past them. The answers are the same |
| `TestSuccessorIsTakenIfAndOnlyIfItHasTheCommits` | Stricter about losses, and no longer takes its limit from the node. It allows one more refusal, beside a silent standby |
| `TestLendingWaitsUntilFunctionsAreLeftAlone` is gone, and the line's test diverts nothing | Their mechanisms are gone |
| `TestScripts` demands no merging under the users' limits | That run is new, and compares every answer. The usual one is unchanged |
| `wrong-read-gets-an-empty-text-for-a-setting-that-the-role-has-gained` accepts 55000 | **Weaker,** but an open case keeps the old demand, and a read through `nullif` must succeed |
| `error-temporary-tables-elsewhere-get-an-unset-setting-refused` has one client | **Narrower.** What the crowd met is a known issue with no expected failure |
| The cases of nested loops, a changed URL and the node's own stop | As strict. The first counts the cause in place of timing it. The second no longer upgrades from 0.4.0 |
| `TestGainedSettingIsNeverReadAsEmpty` | Stricter about silent answers. **A computed read beside `pg_settings` may now be refused,** where it had to succeed |

## A function that is replaced inside a flush

`TestFunctionReplacedInsideAFlush..` failed once in CI: the new function had run for one row, not two. The test held the first row's key, and took the rows' order for granted.
But a row counts as parked before it is in its queue, so the next can pass it. With the first two rows swapped, the old test fails in the same words. It did not fail in 150 runs on two cores, so that cause is inferred.
Now all three keys are held, and whichever row is first waits. What is demanded is unchanged.
