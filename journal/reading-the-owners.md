# A second reading of statements, blocks, commits, the pool and settings

A model that did not write the changes read them, and compared a node with direct connections and with 66b5a6c3, on PostgreSQL 18.

## Tried

- About 5,400 seeded plays of chains, savepoints, prepared statements, temporary tables and DDL, in both protocols. 544 ran under repeated pauses, and 978 with scarce pins.
- 48 chained commits beside an absent standby, a third of them cancelled: no success left early.
- 30 clients on 16 backends through 12 pauses, 3 restarts, cancels and kills: no hang, no write in a pause, no client's lease or pin left.
- 36 logins with a part of a `DateStyle`, eleven later defaults of a role, and roles, paths and zones beside a domain's or index's SQL function: no new difference.
- The limit on the node's own queries was only read, not run.

## Found

66b5a6c3 passes each.

| What | Outcome |
|---|---|
| A write with an untyped `'now'` and no pin failed at its first use, so preparing again never helped (17 of 20 clients) | Fixed |
| `ROLLBACK; PREPARE ..` got 25P02 once the client had made a temporary table | Fixed |
| `pg_prepared_statements` showed the node's text for `lastval()` | Fixed |
| An `EXECUTE` behind a temporary table with a `serial` column got 0A000 | Fixed |
| `currval()` gets 55000 behind a trigger with dynamic SQL | Open, as the price of the fix for a hidden `DISCARD SEQUENCES` |
| Any reload ends a client from before a default that also holds for the node's own login | Open |

Both builds also differ from a direct connection in two ways, which are now open cases. Under `exit_on_error`, some misplaced transaction commands get 08007 or leave the session open.
And `pg_prepared_statements` shows a `PREPARE` without the rest of its Query.

## Changed tests

| Tests | Verdict |
|---|---|
| CI's layout | Each suite runs on the servers that it did. Every name in `long.txt` exists |
| No wait for orphans at a first start; copied clusters; scratch files in memory | Agreed. Restarts keep the wait |
| Four raised limits in the scripts | Agreed, with a doubt: nobody ran each script against the build that had its bug. Of the unlisted scripts that name such a limit, none tests its default |
| Chains and `exit_on_error` | As strict or stricter. The script with a replaced function now demands that the session goes on |
| Console logins that expect 57P03 | Agreed. Each is still refused, and 28P01 stays covered |
| The pool's moved tests | Same expectations. The refusal at the cap is checked by two others. The one dropped test went with its code |
| Durability and output | Moved with the same assertions |
| Four scripts that now accept 0A000 | Agreed. The two that write count their rows, and the controls allow no refusal |
| The error's source line; two lines of `broken.txt`; full listings beside a broken statement | Weaker, and a direct connection passes the old forms. Agreed, since they tested deleted imitations, and the manual names what is lost |
| Plays that end at 55000 behind unreadable code | Weaker, by the same price as above. Agreed |

Fifteen test functions and five scripts of 66b5a6c3 are gone by name, and one case of testdata is renamed. Each is listed below.

## What the authors changed

### CI

No test dropped. Changed in setting, to be checked by another:
- All Go tests (aca5fd35): a Proxy's first start has orphan-wait=0. Restarts, DefaultLimits and ended processes keep 1.5 s. Scripts (78d9d137): only a Site's first node start.
- All scripts (78d9d137): the first server is a copied cluster. loss-capital-umlaut-... runs its own initdb.
- All scripts but those in test/known/default-limits.txt (642b6717): raised limits. The list = limits reached by an instrumented build on 18, plus a grep for statement_/lock_/transaction_timeout and SIGSTOP, plus timed/. Not checked against each script's pre-fix build. Ten scripts whose only hit was one to three code flushes of 2-3 ms were not listed for that.
- TestShortCampaign*: moved to test/campaigns, unchanged.
- In .ci/run only: GOMAXPROCS=8, and scratch folders in /dev/shm (so fsync is free).
- New TestStatesByFaults: ignores a crashed backend's WARNING (isCrashWarning).

### The primary

#### Scripts in test/known/fixed
**The operator names the host where the node now refuses** (`use=`, `node.use`, or `node.resists`, which first demands that the wrong host was never taken). Verdicts are unchanged; waits for old messages became waits for the new ones.
loss-new-node-takes.., loss-node-without-pg-monitor.., loss-restart-of-an-old.. (these three from cases/), loss-dial-from-early.., loss-failover-by-a-restart.., loss-node-goes-on-writing.., loss-node-leaves-a-quiet.., ..-for-a-drill-that-has-got-ahead, ..-for-a-stale-restored-copy, ..-for-a-standby-promoted.., loss-node-misses.., loss-node-stays.., loss-node-takes-an-old.., loss-node-that-moved.., loss-node-that-went-back.., loss-node-undoes.., loss-node-writes-to-a-primary-in-smart.., loss-older-process.., loss-one-failed-dial.., loss-restart-of-the-primary.., loss-restarted-node-confirms.., ..-returns.., ..-takes-a-stale.., ..-takes-an-old.., ..-takes-the-only.., loss-rolling-restart.., loss-running-node-moves.., loss-second-successor.., loss-staging-copy.., hang-settled-contest.., wrong-client-outlives-its-row-when.., tool-failback-by-pause.. (USE in place of PAUSE), hang-second-failover.. (only if the node's own barrier has committed on the unfenced primary).

**Given --upstream-fenced, since a host is silent and they expect service with no operator:** hang-pgpass-line.., hang-real-failover.., hang-starting-node-refuses.., hang-restarted-node-refuses-its-primary-at-an-earlier-address (its way "crash" is dropped: a running node now asks there), wrong-restart-in-a-pause-fails-statements-beside-a-recovering-standby.

**Others**
- hang-node-refuses-a-failback-on-a-shared-disk is now limit-node-asks-before-a-failback..: the failback needs USE. **libpq passes there.**
- hang-promotion-in-the-primarys-last-two-seconds..: the duplicate keys come from a direct client, since the node holds its own back once it has seen the promotion.
- hang-standby-upstream-refuses-all..: holds another query of the login, since the old one is no longer sent.
- wrong-crash-ends-a-plain-session.., wrong-restart-ends-a-session-whose-plain..: wait for a health check before the ROLLBACK, since a crash now ends clients answered after the last one.
- wrong-killed-process-commits.., wrong-replaced-nodes..: the SET may get 0A000; the latter also tries a replication connection and two startup forms.

**Dropped, with the second reader's agreement** (about a shared state folder, which is no longer read; hang-starting-node-refuses.. stays for them): hang-drills-own-node.., hang-node-refuses-its-primary-after-a-drills-node.., ..-after-another-node-moved-to-a-fork, ..-if-a-copys-node-starts-first.

#### Go
- Operator's step: TestNoRowGoesAstray.. (must ask, except in the switchover), TestFailover and TestNodeLeavesAFencedPrimary.. (at the start, with a third host), TestSwitchoverIsFollowedThough.. (both; the fence is hidden), TestFullPrimaryIsNotTaken.., TestHiccupLeadsToNoCopy.., TestNothingLearntOutlivesARestore, TestReaderOfALostCommitIsEnded, TestRestartMovesNoNodeToAnUnrelatedCluster, TestRestartLeadsToAnOldPrimaryOnlyOnPurpose (kept, in rollcall_test.go; a pause must NOT do), TestReadOnlyDatabase, TestEveryProcessWritesWhereNewClientsDo (only after a restart or a drill).
- --upstream-fenced: TestFailoverIsFollowedWithAReloadedPassword, ..WithARenewedTokenAndNoSignal, TestExplain, the campaign's nodes; TestHostThatIsKnownToBeDead.. is now TestDeadHostHoldsUpNoChoice...
- Wait for a health check before a crash: TestPrimaryRestart, TestRowIsRefusedWhilePrimaryIsDown, TestStatesByFaults ("server crashed").
- The campaign's judge: after a crash with no standby, 57P01 for an unsent row is explained, and the audit then demands that it is not stored. With a standby it is as before.
- TestNodeStartsOnNeitherOfTwoUnrelatedClusters: new text. TestOnlyLostCommitsAreARewind: same rows, asks `lacks` directly.
- Dropped with their code (agreed): the unit tests in backend/register_test.go and seal_test.go.

### Process IDs

A client that may call pg_backend_pid() is now pinned for life, so it ends with its backend as a direct one does, and counts against the cap.
- test/known/fixed, now run with `--plain-functions pg_backend_pid`, verdict unchanged (without it the client is ended, as a direct one is under the same fault): wrong-client-that-once-asked-for-its-pid-is-sent-to-a-primary-known-to-be-stalled, wrong-restart-ends-idle-clients-that-once-asked-for-their-pid, wrong-restart-in-a-pause-ends-a-chained-client-that-once-asked-for-its-pid, wrong-switchover-ends-idle-clients-that-once-asked-for-their-pid.
- Likewise vouched, verdict unchanged: hang-call-that-only-passes-its-pid-costs-a-backend-each-time (30 clients on 24 backends; a direct connection passes, and unvouched the node refuses past the cap), wrong-pg-backend-pid-gets-a-limited-roles-other-clients-refused-at-once (7 clients under CONNECTION LIMIT 3, which direct ones could not be).
- hang-clients-that-know-their-process-ids-keep-others-out: rewritten. It demanded that askers give their backends up and outlive a restart. Now: those past the cap get 53300, others' transactions are served one at a time (before: 18 at once), no ID names another's backend, PAUSE completes.
- wrong-revoked-setting-cannot-be-reset: reads its backend's ID from pg_stat_activity, since no pin is free. Same verdict.
- wrong-first-backend-pid-names-nobody-once-its-client-asks-again, wrong-psycopg-cannot-signal-by-a-small-backend-pid-once-its-backend-is-given-up, wrong-backend-pid-that-was-given-up-signals-nobody-after-an-upgrade: no longer wait for the backend to be given up. Same comparison with a direct connection.
- wrong-terminated-client-goes-on-if-backends-run-short (d6390117): passed on 20 s of silence in the pause; now resumes and demands 57P01.
- test/sessions TestComputedProcessIDNamesNoOtherClient: replaced by TestProcessIDIsOneClientsForLife and TestProcessIDIsRefusedPastTheCapBeforeAnyEffect (all of its ten ways, and nine more).
- TestStoredProcessIDCostsNoBackend: demanded the bug (a stored ID takes no pin). Replaced by TestMonitorsAndVouchedCallsTakeNoPin and TestVouchedProcessIDTakesNoPin.
- TestClientKnowsItsOwnNotificationsByProcessID: now runs twice, vouched with the same 10 backends, and pinned with 16.
- internal/session TestDatabasesWithoutClientsAreForgotten (46cd2c36): moved to session/schema; joins and leaves a Set where it used a live rig. Same bound.

### Times

Commit "Give a row whose time may decide a conflict that of its arrival":

- Dropped with the code they tested (the distance): internal/merge/spacing_test.go (all), plan/timedkey_test.go. Its table of grains is now TestTimeInAKey in plan/arrival_test.go (same ten tables); TestTimeInAZoneKeepsItsMicroseconds moved unchanged; TestUnitFromALiftedLiteral is covered by the date_trunc rows of TestLateWriteIsRefusedWhereItsTimeDecides.
- test/merging/spacing_test.go is arrival_test.go. TestTriggersAndSpellingsHideNoRoundedKey now accepts 40001, only for forms whose trigger reads the running clock, and then requires that the row is not stored. A silent skip still fails.
- Fixed scripts that were right and now accept 40001, send the row again, and require the same tags and row count as directly: loss-key-that-a-trigger-makes-of-the-time-alone, loss-null-for-a-key-that-a-trigger-fills, loss-trigger-that-also-makes-a-uuid, loss-rows-whose-trigger-rounds-their-key, loss-rows-under-any-form-of-rounded-key (3 of its 14 forms). They compare a paused node with a running server; a direct client behind a held link loses 91 of 100 such rows in silence (journal/time-of-arrival.md). Under a stalled standby a direct client loses none, and the node refuses.
- Moved from cases to fixed and mended alike: loss-trigger-key-from-a-loops-variable. loss-transactions-keyed-by-a-rounded-time counts a 40001 as not dropped, and requires that no refused reading is stored; its bound is unchanged.
- plan.TestConflictClauses, "a coarse time that WHERE reads": a skip is now the answer, since the row has its time of arrival and alone would get a later one.
- testdata/cases/clock.txt, the two "an update ... is not declined": each client first sends the statement for another key, so that it has a plan. Two rows that wait for a study may go in either order, and the older is then rightly skipped, as directly behind a lock; the serial oracle has no such order. With a plan they share a batch, which is what the cases are about.

### Statements

Commit "Refuse a prepared statement whose new copy may mean something else":
- known: wrong-prepared-insert-goes…, wrong-unit-sees-the-row…, wrong-prepared-today…, wrong-function-misses… (moved to fixed): each now also accepts 0A000 with no effect (rows are counted); controls must still equal direct. wrong-describe-of-a-kept…, wrong-owner-keeps-lastval-after-a-hidden-discard: moved unchanged.
- known/fixed/wrong-error-of-the-node-names-no-source-line: no longer compares the field L (the server's source line). retyped.go is deleted (REVIEW part 3). A direct connection passes the old form.
- sessions/testdata/broken.txt "a statement whose table is gone is listed": queries of more than `name` now expect 0A000 while a statement does not parse; the prepared `list` selects only name; the line with a WITH of the view's own name and the line with a bad column are dropped (they tested the deleted rewriting; a direct connection passes them); a full listing after the table is back is added. listing.go is deleted.
- sessions/testdata/lending.txt "…fails no pipeline that lists the others": the full listing expects 0A000; added a listing of names, and a full one after Close.
- sessions/TestNoMessageBoundaryShowsAHiddenStatement: a play ends, unjudged from there, when lastval() gets 55000 behind `SELECT run(command)` (unreadable code). Seeds and moves unchanged. A direct connection gives the value.

Commit "Let a statement's prompt first use read its clock words": adds known/fixed/wrong-write-with-now-fails-however-often-it-is-prepared (from the reader); no old test changed.

### Blocks and endings

Commit "Keep an empty block in the node, and nowhere else":
- known/fixed/wrong-restart-ends-a-chained-client-that-has-run-a-function: expected the session to END if its function was replaced in the pause. The transaction is now checked at the chain, before the replacement, so it must go on in both arms.
- sessions/TestChainedBlockKeepsItsModesWithoutItsBackend: waits until a backend has the block before it pauses (the block now reaches one after 100 ms); verdict unchanged.
- sessions/TestExitOnErrorCostsOnlyTheStatementAtFault: stricter (FATAL, no ReadyForQuery; one more step).
- sessions/TestStatesByFaults: stricter (chained states must go on through a pause, and through a restart in one).
- known/fixed/wrong-restart-in-a-pause-drops-a-chained-clients-savepoint (new, from repro): its control no longer reads its process ID, since that now pins; the wait for SHOW PINS is gone for the same reason.
Commit "Keep a backend past a commit where a test needs that":
- sessions/TestListenerIsToldWhenItsOwnBackendSendsTooMany: used an empty "COMMIT; BEGIN" to keep its backend; now adds SELECT 2. Verdict unchanged. A row of that kind is also added to a table in durable_test.go and one in sender_test.go.
Commit "Carry cancels and kills ...": two unit tests moved to session/interrupt; TestCancelEndsAWaitThatBeginsAfterIt now checks context.Canceled in place of the message that waitError makes of it.

### The pool

- "Forget a console login whose password the node was refused": TestConsoleLoginIsCheckedAndOutlastsTheDatabase, TestConsoleLoginWorksAsSoonAsTheDatabaseHasStopped: a wrong password with the database down now expects 57P03, not 28P01 (the node cannot know that it is wrong; it is still refused).
- Same commit: TestConsoleTakesNoOldPasswordWhileTheDatabaseIsUp: the URL role's old password gets 57P03, not 28P01, since the node has already forgotten that login and its own look-up is refused. Two lines added keep the old path (28P01 from the database, then 57P03 when it is down) covered with another operator.
- 4987e46f: dropped TestLongQueueSparesPlansAndLeavesNoRequestBehind with alike.go, which it alone tested.
- d119e623: the pool's unit tests moved to pool/ledger, share and login with their expectations unchanged; their scene is built by ledger moves. Lease.Pin is gone, so TestPinsAreCappedAndStarveNobody, fillPins and the chaos test pin by PinWait with an ended ctx. The first now expects context.Canceled at the cap, not 53300; TestPinsWaitTheirTurn and TestThoseWhoWaitForAPinStarveNoOtherStatement still check 53300 and PinRefusal.
