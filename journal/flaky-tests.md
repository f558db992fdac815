# Tests that failed now and then

CI failed once on a race that no other run had shown. To find more, the suites ran side by side for 100 minutes on 16 shared cores, at
load averages of 150 to 300, and for five minutes near 600. Each run took one of four forms:

- the binary as it is, or built with the race detector (`PGCARPOOL_TEST_BINARY`);
- a build with a possible delay of 0.2 to 40 ms before each of its 7,000 statements, of which up to 2% were live at a time;
- the plain binary, while backends and nodes were stopped at random for 5 to 400 ms.

A throw-away test also ran seven kinds of DDL without pause under an audited load, with and without mixed batches. It found nothing, and
neither did the race detector. No failure lost or doubled a row, or gave one another's answer.

## Faults in the system

| Seen as | Cause | Fix |
|---|---|---|
| `TestPinsAreCappedAndStarveNobody` waited 30 s, once | In a full pool, a login whose backends were all in long transactions took no internal backend, and no other login's last. If those stayed in use, it got 53300 while they stood idle | After 250 ms it takes any idle one (`a42e43c`). `TestLongTransactionHoldsUpNoOtherOfItsLogin` failed before |
| `TestStalledDatabase` saw a wait of 60 s, in 3 of about 25 runs with delays | A session answers before its probes end, and reads nothing until then. When the database hung in between, the next row waited 30 s to be read and 30 s to be refused | That wait counts against `park-timeout` (`ca49a2d`). `TestRowBehindStalledProbesIsRefusedInTime` failed before |
| The benchmark's suite test found no `batch=`, 3 times, all with the race detector | The probe read all of `/proc` before the proxies' counters, which outlasted a window of one second. Its login was blamed first, wrongly | The counters come first |
| A script in `vanished.txt` lost a custom setting, once, near load 600 | A second backend for the catalog did not come within 1 s | It may take 5 s |
| `TestDefinitionsComeAndGoUnderLoad` saw a session end with 53300, once, in CI | DDL's own short locks failed four readings of the catalog, and each took a pin | [It tries again](stale-catalog.md#when-the-catalog-cannot-be-read) |
| `TestListenInATransactionRacesWithNotifications` got 2512 after 2509, once | Inferred: a backend reads the queue only when signalled, so the shared one heard a notification from before the client's `LISTEN`. An instrumented build met three such in 144 runs, in a harmless order | Up to the mark, a new channel's come from the client's backend alone (`412db47`) |

## Faults in tests

| Test | How often | Cause | Change |
|---|---|---|---|
| `TestPsql` | 2 of 2 | Rows that wait for a plan are in no queue, and can leave one by one | The form is studied first, on a node with one flight |
| `TestCases`, with several roles | once | The wait for early flushes counted rollbacks, and one backend could supply them all | It also waits until no flush is that old |
| `TestFlushCutAtEveryBoundary` | 2 runs | An automatic `ANALYZE` rolled the cut flush back, and the test waited for its commit | That boundary is cut again until a commit precedes the cut |
| `TestStalledDatabase` | never, by under a second | Replayed rows are not counted as refused, so it mostly waits for a second wave, at 59.2 to 59.7 of its 60 s | It waits in two steps. The limit on a row's wait is the same |
| `TestNodePausedBetweenRoundsOfCopy` | by reading | A reply could overtake the relay's freeze | The relay freezes first. Uncertain rows are no longer allowed |
| `TestClientsWithAndWithoutCustomSettings…` | once | A client is answered before its backend is free, so the next one dialed | It waits for the release. It still fails if the pool prefers the wrong backend |
| `TestCopy`, `TestGeneratedCopy` | 2 runs with stops | Sending 160 rows one by one outlasted `park-timeout` | Their node waits longer |
| `TestCancelledFlushesStoreNothingTwice` | 2 runs with stops | 200 volleys took over 60 s | They are not timed |
| The script "the lock timeout holds" | once | The first study outlasted the client's `lock_timeout`, so the row ran alone | One more merged row comes first |
| `TestMixedFlushCutAtEveryBoundary` | once, near load 600 | After a minute a form is studied again, and that was taken for the flush | Only a named statement counts |
| `TestReplayCutBeforeItsRow` | the same | A slow Describe went to the backend that the replay then got | The backends are replaced in between |
| The COPY cuts, `TestStuckFlushReleasesItsLocks` | the same | Logins and a first study outlasted the held or stuck flush | They come before it |

## What is left

- Near load 600 a login to the database takes over `connect-timeout`, and any test may meet 57P03 or 53000.
- A study that outlasts a flush's statement timeout of 800 ms counts as a refusal for a second. Its rows pass through, which is correct,
  but would fail a test that demands merging. This was found by reading, and not seen.
- On PostgreSQL 17 and later, `TestStuckFlushReleasesItsLocks` has five seconds in which to see another row wait.
- The two memory limits in `test/faults` do not hold with the race detector.

## A limit that a fast machine fails

CI failed once on PostgreSQL 16 or 17, and the end of its output named no test. It now ends with the failures. The first repeat of that suite failed in
`TestPagingByTimeMissesNoRow`, with 123 of 60,001 rows missed against a limit of 120. That this was CI's failure too is inferred.

Rows that are written at random moments tie in a microsecond the more often, the higher their rate, and a page of ten loses one tie in ten. So a fixed share is a limit on speed.
In 24 runs the node's rows missed 3 to 58, where that sum gave 25 to 71 for direct clients at the same rates. The ratio was 0.11 to 0.84.

| Option | Verdict |
|---|---|
| A node reserves each flush's microseconds | Not built. It makes one node better than direct clients, does nothing between nodes, and flushes would wait for the clock |
| Pace the clients | Fewer flushes would overlap, which is less strict |
| The limit is the larger of one in 500 and 1.5 times that sum | **Chosen.** It is as before up to about 27,000 rows/s. Each row's time must now also lie between its send and its reply |

## A refused call whose session stayed

`TestSessionOutlivesARefusalUnlessItReliesOnIt` failed once in CI, on PostgreSQL 17. A cancelled `SELECT stateless(1)` is to end its session, since the node has not looked that function up, but the session stayed.
240 repeats on busy cores passed, so repeating found nothing.

Reading did. The test freed the pool as soon as it had sent the cancel. If the session wakes late, it has been given a backend by then, looks the function up on it, and only then notices the cancel.
It now knows that the call leaves nothing behind, so it rightly stays. A sleep of 1.5 s between the cancel and the withdrawal in `Pool.await` failed the test at the first try, in that same case.

So the test was wrong. It now reads the refusal before it frees the pool, with the same cases and verdicts, and passes with that sleep too.

## A test of locks that failed once the servers were faster

`TestCurrvalLocksFewOtherSequences` found over a hundred sequences locked. This one was the node's fault. Ahead of a call of `currval`, it tries each sequence that the backend has read since its mark, and so locks it.
A mark served for 400 ms, so the bound was only the machine's speed: 5 to 56 of the test's 200 on busy cores, and 199 once we let a mark serve for a second.
A mark now also ends after 64 sequences. With that longer life, eight runs of eight then locked 65.

## A `ROLLBACK` that never got past the cancels

`TestCancelsAroundCommit` once waited 60 s for that. The test was right: [each cancel cost the node a new backend](bugs/error-cancels-during-a-backends-set-up-fail-every-request.md).
It mostly passed since the node answers the `ROLLBACK` of a failed block itself. Only one behind a cancelled `COMMIT` needs a backend. That this was the failed run's state is inferred.

## Three old failures with no cause

We repeated each on two cores, at the lowest priority beside a full CI, and again while its processes were stopped at random.

| Test | Runs | Outcome |
|---|---|---|
| `TestPrimaryRestart` | 3 of 60 failed; none of 8 with stops, or of 96 on four cores | [A fault of the node's](bugs/error-crash-ends-idle-clients-that-wrote-ahead-of-the-first-check.md). The first failure's output was not kept, so it may have been another |
| `TestSlowRowsAreNotSentAgainAndAgain` | 0 of 14 | Still not explained |
| `TestUpsertsOfAKeySeeEachOthersTimesAsOlder` | 0 of 250 | Still not explained. It now counts each run too, so a next failure will tell a lost update from two equal times |
