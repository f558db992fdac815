# A second reading of the changed tests

A reader who wrote none of the changes read every change to a test of f9b920d, up to "Expect 08P01 for a second PROXY header again".
No test file was deleted, and no seed changed. A verdict comes from reading, unless it names a run. Runs were on PostgreSQL 18, on a very busy machine.

## Tests that existed

| Test | Change | Verdict | What would restore it |
|---|---|---|---|
| `TestFailover`, `TestNodeLeavesAFencedPrimaryOnlyForItsSuccessor`, both users of `followsSwitchover`, `TestHungPrimaryHoldsNoClientOnceAnotherIsPromoted`, `TestReloadAddsAHostAndKeepsTheOneInUse` | Wait for a health check before the fault; three now wait for the standby too | **Looser.** The old `TestFailover` fails 3 runs of 3: a client's insert fails though the standby has every commit. That is the price of ending clients that saw lost commits, but promises.md still says that they stay | State the exception there. Keep the old timing in a second form: with a synchronous standby the client stays; otherwise its row is confirmed and stored, or it is ended and nothing is stored |
| forms.txt, "functions of one expression in an index.."; reach.txt, "the key of a table two levels up" | The SQL function became PL/pgSQL | **Looser.** The SQL forms were dropped. The new case replaces an index's function, but not a partition key's | Keep both SQL forms too, with `want passes` |
| units.txt, "AFTER triggers draw behind the last row" | Rows of one `VALUES` may run alone | Looser about merging, as the fix needs and the manual says. Answers are still compared | Nothing |
| `TestSteadyLoginsCostTheDatabaseOnlyCheapQueries` | Two checks for a login with a password | Looser about cost, which the fix needs. The count is still exact | Nothing |
| `TestParentsAndChildrenOfManyUnitsAreCopied` | The serial moved to the parent | Narrower, since the old form drew IDs ahead of a lock. `TestUnitDrawsNoIDBeforeItHasItsLock` covers that | Nothing |
| `TestCrowdOfUnits` | The old load expects separate statements, and a new one `COPY` | As strict | |
| clock.txt, counters.txt, two cases of expressions.txt | `passes` for `replays` | As strict: the same rows and comparison | |
| expressions.txt, "objects of the user's cannot capture.." | `merges` for `passes` | Stricter | |
| keyed.txt, computes.txt; `TestZonedAndOncePerKey` | Two rows for each zone; the guess about zones is gone | As strict; the change was asked for | |
| `TestLowSettingsCostABarrierOnlyWhereTheyMatter` | A read at a low level gets a barrier, and a `SHOW` none | As strict; the backstop was asked for | |
| `TestKilledBlockCannotCatchItsEnd` | 08007 in autocommit | As strict; the old code was a wrong answer | |
| `TestRowBehindStalledProbesIsRefusedInTime`, `TestUnconfirmedBackendServesNobody`, `TestCancelDuringAScrubIsForAStatementThatHasArrived` | Hold the scrub one statement earlier | As strict | |
| `TestLossIsToldAsPsycopgCanTakeIt`, `TestDrainAnswersTheNextRequestInsteadOfClosing` | The close follows a refused `BEGIN` | As strict, for a documented change | |
| `TestBeginThatIsCancelledInAPauseCostsNoLock`, `wrong-cancelled-begin-ends-a-lock-holder` | Cancel a query that still waits | As strict. The lone `BEGIN`'s reply is checked in `TestRequestThatIsCancelledInAPauseLeavesItsSessionUsable` | |
| `TestBadLoginsAreRefusedClearly` | A bad length gets only the close | As strict; a server does the same | |
| `TestPreferredTLSIsKeptIfTheHandshakeFindsNoAgreement` | A refusal, for a login in the clear | Stricter | |
| Tests and three cases behind a balancer, the manifest's among them | A trust rule; a nameless client is 0.0.0.0 | As strict; the change was asked for. A second PROXY header gets 08P01, as before | |
| Tests and cases that name a backend by `(pg_backend_pid())` | Brackets | As strict. They rest on an open bug, and will need another witness when that is fixed | |
| `TestLoadsAreSharedRefreshedAheadAndExpire` | Two lines went with the method that they tested | As strict | |
| `TestPostgresJSIsKnownByItsLogin`, `TestVerdicts`, `loss-setting-made-by-a-definition-that-comes-and-goes` | More or harder inputs | Stricter | |
| `TestFacts`, `TestDocumentedLookup`, `TestLoginIsThatOfLibpq`, `TestOnlyLostCommitsAreARewind`, other unit tests | Follow new signatures, fields and set-up | As strict | |
| The runner of the cases | An open case must show its bug, but for four that show by chance | Stricter. The list of known issues is now checked only in a run that names no case | |

## Fixed cases against their originals

Of 140 that have an original, 112 have the same code. The other 28 are below. Another 69 new cases had no original to compare with, and were only searched for sleeps and missing assertions.

| Case | Change | Verdict | What would restore it |
|---|---|---|---|
| `wrong-now-of-a-copied-row-is-later-than-its-commit` | 15 s of load for 70 | **Looser,** though one run on f9b920d showed the bug | 70 s |
| `hang-move-strands-the-clients-of-an-older-process` | 2 attempts for 5; `backend-wait` of 15 s for 3 | **Looser,** though one run on f9b920d showed the bug, in 1 client of 8 | 5 attempts |
| `wrong-upgrade-leaves-a-process-one-pin` | `backend-wait` of 18 s for 8 | As strict for its bug, which a run on f9b920d showed | |
| `wrong-lone-row-at-repeatable-read-misses-a-replaced-trigger` | One wide window for five narrow ones | As strict; a run on f9b920d showed the bug | |
| `hang-read-waits-for-one-absent-standby-of-a-quorum` | Counts health checks in the log | As strict | |
| Eight cases | Longer waits | As strict: their bugs do not heal with time | |
| Eleven cases | Style | As strict | |
| Four cases | Differed already at f9b920d | Unchanged since | |
| The two cases of rows that are dropped under a key with a rounded time | Not kept; Go tests and an open case stand for them | **Looser;** see the next table. In one run each, the node dropped 1 and 10 rows of 200, and the server none. The originals tolerate that | Count the bug as open |

Another 51 known cases have no copy under their name. The journal names each; the tests that stand for them were not matched one by one.

## New tests

None is without an assertion.

| Test | Weakness | Remedy |
|---|---|---|
| `TestRowsKeyedByARoundedTimeKeepTheirDistance` | Counts no stored rows. It asks only that one row began 196 ms after the resume, which a slow machine gives without the fix. The bound was lowered from 200 ms | Assert the rows, or the gaps between them |
| `TestSpacedInsertsStartApartAndCatchUp` | Demands 1 ms on a fake clock, where the manual says three quarters of 5 | Demand 3.75 ms |
| `TestLoneRowsOfManyZonesPassThrough` | Tests a choice made for speed, by a message. It checks neither the rows nor that they pass through | Assert both |
| `TestClientsInMoreZonesThanFormsAreKept` | Passes if no row merges | Demand merged rows |
| `TestAnotherCursorUnderTheCallsPortalSignalsNobody` | Ignores the caller's replies, so it passes if its set-up fails | Check them |
| `TestNoRowGoesAstrayAndNoClientOutlivesItsRows` | Accepts any error to an older client, also after steps that lose nothing | Say which steps must keep their clients |
| `TestFirstUsesOfSchemasFunctionsAndTypesRefuteNoCheck` | Checks a cost, by a count that depends on the machine's speed | Watch it; the margin is wide |
| `leak-revoked-startup-option-is-admitted-beside-a-switch`, `leak-login-runs-as-the-renamed-role-that-it-has-left` | Sleep 6 s, where the manual now says "at once" | Log in before the sleep too |
| `hang-preparing-a-read-with-a-json-literal-waits-for-an-absent-standby`, `wrong-switchover-that-loses-nothing-ends-all-clients`, `wrong-second-address-of-the-primary-ends-all-clients`, `wrong-new-client-gets-an-old-st-transform` | Sleep for the node to notice something. About ten more cases have fixed sleeps | Wait for the event |

## The manual

| Page | Change | Verdict |
|---|---|---|
| backends.md | A failover ends recently answered clients even if nothing was lost | **Weaker,** and contradicts promises.md |
| README | The known issues moved here, and no longer say that none loses a row | **Misleading:** lost rows, a leak and a crash are under "Small differences". Eleven links lead to no case, and six open cases are not listed |
| upstreams.md | A standby upstream may store a write at a promotion | **Weaker:** an open bug is stated as behaviour |
| backends.md, sessions.md, differences.md | A failback needs a `PAUSE`; a lone `pg_backend_pid()` names no process; a late temporary table gets 0A000; thousands of `currval()` calls fail | **Weaker.** Each has an open case, so the pages should call them known issues |
| merging.md | "Rounded times" | Does not say that rows can still meet and be dropped |
| sessions.md | More statements wait for an absent standby; plans are not shared | Weaker, as costs of fixes |
| operation.md | An upgrade may end an older process's clients, or the node; a stopped process holds up a failover | Weaker, as costs of fixes that were asked for |
| security.md | More clients are ended around a change of password | Weaker, as a cost. Logins and TLS are stronger |
| merging.md, functions.md | Zones share no commit, and fewer writes merge | Costs in speed |

## What followed

The cut workloads and the SQL forms are back, the README is complete, and promises.md names the failover's exception. The spacing of inserts was deleted with its tests, and its bug is open.
The six failover tests are still looser: none tests the old timing. The other weak new tests are unchanged, but that two cases of logins no longer sleep.

Two more tests changed after this reading:

- `TestStuckFlushReleasesItsLocks` filled a link with 800 returned values of 62 KB. Such a row now runs alone, so its set-up failed. It now returns as many bytes in 8 values with a text search appended, which no bound counts. With 800 such calls its set-up took 35 s more, for a cause that was not traced.
- `TestGeneratedMixtures` failed once on `WHERE x.made < now()` from clients in several zones. Their flushes now overlap, and between concurrent transactions that is a race. Such a round now has one zone.

A further reader found the first as strict, and the second slightly looser, since its serial passes lose their mixed zones too.

`TestEachLossIsJudged` failed once in 25 runs beside its package's other tests, and never in 200 alone. The pool had closed the backend before the test could terminate it, probably for another test's change of a role.
It now has its own server. A first guess, that it had leased a dying backend again, was wrong.

## Changed after 30c8bcd7

Another reader, who wrote none of these, read them up to e2f2d508, and ran some cases on 18.

| Test | Change | Verdict |
|---|---|---|
| `hang-cancel-does-not-end-a-wait-for-message-memory` | Sends only the cancel, and counts as fixed | **Weaker.** The old case described `statement_timeout` too. That still does not end the wait (1 s, no answer in 8 s), and no open case shows it |
| `wrong-statement-timestamp-of-a-lone-insert-*` | Repeats its insert for up to 15 s | **Weaker.** A node that is always wrong for a table's first insert passes. The old case passed one run |
| Four open cases of keys with a rounded time | Replaced by `TestRowsThatCameApartGetNoEqualKeys` | It allows no loss, but is **narrower**: at most 4 rows in a pause, for 150 or 200 behind a lock or slow commits. Two old cases were run, and pass. Behind a lock, four runs lost 13 of 600 rows, and 1 directly |
| `limit-unproved-select-refused-*` | Removed | Half demanded a bug. **Lost:** the other half, a proved read that times out in an outage with an insert behind it. A new test has a like timeout in a pause |
| Other `limit-*` cases: savepoint, revoked setting, literals, enum label, lifted fence, RSA-PSS, `variable_conflict` | Replaced, opened, or accept the direct answer | They demanded a difference. Each is fixed or has an open case. The hint "Connect again" is no longer checked |
| Open cases of a crowd's `lock_timeout`, the lock table, a branch's plan and reads at a low level; the `pgbench` case | Replaced by smaller tests of the cause | Sound. The crowd's test has no deadline but the harness's, and "the lock goes, and late rows are stored" has an open case |
| Open cases of domains, deadlocks, `currval`, `lastval` and an old primary | Narrowed to what still fails | Sound. The mended parts have tests |
| `wrong-currval-is-forgotten-after-many-*`, `wrong-standby-upstream-stores-*`, `hang-node-refuses-a-failback-*` | Draws 20 at a time; writes until the promotion ends; waits 60 s for 15 | The same demands. The first passes in its old form too |
| `loss-restarted-node-confirms-rows-*` | Empty state folder, no autovacuum | Sound, since it keeps the old path. A new case has the kept folder |
| `TestDialsBackOff` | No dial within a pause, for a count | The old test was wrong. The new one demands 50 ms, as designed; a unit test has the pauses' growth |
| Six failover tests | Run in three ways | Stricter: one way is the old test. The asynchronous way accepts any ended client, so it proves little alone |
| `TestSteadyLogins*`, `TestClientThatCanGetNoBackend*`, `TestLossAheadOfAnUnnamedParse*`, `TestLoneRowsOfManyZones*` | Follow a changed design | As strict. The last looks only for a deleted rule's words, so rows that pass through for another reason go unseen |
| `TestRepeatedProbesDoNotGrowWithTheSequences` | All values must stay | It demanded a bug. Only a narrowed probe is now bounded |
| `TestPagingByTimeMissesNoRow`, `TestGeneratedMixtures`, `TestRollingRestart*`, `TestPassingChange*`, two scripts, and the cases of a cancelled savepoint, a replaced type, `pg_hba.conf`, a large statement and two sections | Tighter limits, or more inputs | Stricter. Mixtures with a test of the time lose their other settings in the concurrent pass, where that test races directly too |
| `carpoolbench`'s tests, `TestEachLossIsJudged` | Take turns, or get a server; a ratio may be a dash | They depended on speed or on neighbours. **Slightly weaker:** a comparison that stores nothing passes. A unit test has the arithmetic |
| `TestBudgetShrinksWhileTheServerIsFull` (older) | Accepts 53300 under load | The old test was wrong: a full server says so directly too. **Still weaker:** a node that always refuses such a login passes |
| `TestKeysMadeOfTheTimeDoNotCollide` (older) | Repeats a round | Sound. A loss in a round with any merged row fails at once |
| `TestStalledDatabase` (older) | Excuses bad rows of the first second | **Slightly weaker**, but fair: the relay cannot see a row that a flush has set aside. Its wait still counts from the stall's end |
| `test/access` (older) | No autovacuum | Right for tests of locks and asynchronous promotion. **Wider than needed:** it is the default for the whole package, synchronous failovers included |

Afterwards the wait for memory and the rows behind a table's lock got open cases. The lone insert is tried once, the proved read in an outage is back, and the test of zones counts the rows that pass.
Two cases of pauses got timeouts of 5 s for 0.5, as the reader advised, and still fail without their fix. No second reader has seen those changes. The other weaknesses remain.

## A further reading, of the changes after 9c0ffc83

A model that had written none of them read each, up to f0baf1f9.

| Change | Verdict | Then |
|---|---|---|
| Three fixed cases were deleted for Go tests that check less | Weaker | They are back in `test/known/timed`, which CI does not run, since they depend on timing |
| The lifted fence lost its short `backend-wait`; the tenants got a larger budget; the computed process ID lost its `CAST` | Weaker | Restored |
| The stopped listening backend got 60 s for 8, and may end its clients | Weaker | 20 s, and the first text is an open case |
| The bound on definitions is tested under a memory limit of 32 MiB | Weaker: the default bound has no test | `TestDefinitionsAreBoundedWithoutAMemoryLimit` has the default, with drawn sizes and no server. The case shows that trimming frees memory |
| No row tests a key that is cut to hours. A merged insert with a Flush behind its Bind is in no test of durability | Gaps | The first has its row again, for a default; an index's text is no longer read. The second has `TestMergedInsertWithAFlushCommitsDurably` |
| A lone `pg_backend_pid()` need not equal the login's ID | Weaker, as on 0.3.0 | In the known issues |
| Stages that need ICU are skipped on an older server without it; other set-ups follow the new budget | As strict | |

## A reading of the changes after 7ed2f7ec

A model that had written none of them read each, up to 6c4bbc2d. No test was deleted, and none demands a weaker answer.

| Change | Verdict |
|---|---|
| The campaign's judge lets a kill explain an attempt that had its own error | As strict: the audit now takes that attempt as failed. A second model agreed |
| Six cases wait longer for what a bug withholds for good: 15 to 60 s for 3 to 8 | Longer waits. Each still shows its bug on a build from before its fix. Four passed once with their old limits too, and two follow this reader's advice |
| Paced cases wait until the node has read each write | As strict. `loss-trigger-that-draws-an-id` guards little under load, as before |
| The failback by unlisting may end in a refusal; a listener's bound is the disk's | The demand follows the fix, and the old build still fails |
