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
