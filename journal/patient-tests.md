# Tests that demand merging

## The problem

A node merges less when the server is slow: a row waits a second for its study, a flush 25 ms for a lock and 800 ms for a statement, and a flush of
over 25 ms makes batches smaller. A busy machine trips those limits, so a test that counted merged rows could fail with nothing wrong. About half of the
[tests that failed by chance](bugs/tests-that-failed-by-chance.md) were of this kind.

## What was tried

| Option | Result |
|---|---|
| Study each form before the test | Drops the demand that a first row merges, and cannot follow DDL |
| Play a test again if the node reports a stall | It was in use, in four forms. It let through a node whose studies take 1.5 s, and one that cancels a fifth of its flushes, and it made four fault tests weaker ([changed-tests](changed-tests.md)) |
| One factor that stretches every limit | Not built. A test that holds a lock needs a short lock wait beside a long wait for the study |
| A fake clock in the running program | Not built. The server keeps two of the limits, on its own clock |
| Four settings, which tests raise | Chosen |

The harness gives every node 25 s for a study and a statement, and 10 s for a slow flush. The lock wait stays at 25 ms, since many tests hold a lock and
wait for the flush to give up; a test that holds none can raise it. With the retries deleted, test/merging and test/faults on 18, at a load average of 100
on 32 cores, failed one test, which holds a study on purpose and now gives the default.

The cost is that few tests of the running program have the users' limits. The defaults are tested on a fake clock (internal/merge/limits_test.go), and the
campaign, the benchmark and the cases in test/known run with them.

The fleet tests had been given 15 s to make their tables. They now make those first, and start 6 s after that.

## Where the time goes

One play of a session script cost 2.1 s of CPU, and 0.5 s without its crowd of bystanders. So sharing databases between plays could save a quarter at most, and was not done.
Servers on tmpfs saved nothing: 74 s of CPU for 36 plays, against 76. `make test` leaves out the tests in test/long.txt instead, and `make test-long` runs just those.

The race detector found nothing in internal/ or in the short campaign when it was first run.

## On two cores

`make test` took 8 min 52 s on two cores, with an empty build cache and PostgreSQL 15. Three tests failed in that run:

| Test | Cause | Change |
|---|---|---|
| `TestColumnIsRetypedUnderLoad` | Its DDL held the table for over 25 ms, so six rows were rightly blocked | Its flushes outwait locks. All rows must now merge with many flushes too, where nine in ten had to |
| `TestSwitchoverIsFollowed..` | Inferred: it promoted a standby that had yet to stream, and the node rightly ended its clients for the lost commits | The standby must catch up first |
| `TestRowsOfManyLockedTablesLeaveRoomForOthers` | The last three of 12 backends go only to tables that have none. If each of its 11 tables got one first, no row could have the twelfth. Sending the rows in that order showed it | It locks 13 tables, and counts again after another client is served |

## Two whole runs side by side

| Test | Cause | Change |
|---|---|---|
| `TestCases`, "an explicit transaction" | It gathered its rows by `PAUSE`. A `BEGIN` reaches the server after 100 ms, and the pause then rightly waited for it | Rows in a transaction are sent with no pause. They never merged |
| The drivers' `TestInserts` | Inferred: of four rows two took a flush each, and the other two were cut into two batches when both flushes ended together | The node has one flush at a time. The demand is unchanged |

## A node that is late on purpose

Overload alone mostly finds limits on speed: at some forty tests on four cores, `initdb` took over a minute. So the tests also ran against
builds that sleep 40 ms, half of the time, behind a reply and around a lease. Those need no overload.

| Test | Cause | Change |
|---|---|---|
| `TestNothingOfAnIntruderRunsAfterAPurgeThatIsPartlyUnseen` | It waited for the role to have no backend. The node soon opens one, to end the statement of a client that it has evicted | It waits for the purged processes to end |
| `TestBatchMatesLoseOneWaitForEachBlocker` | Inferred: it also counted the blocked row's own retry, which follows 50 ms without a backend and holds up no other row | The debug log tells retries apart. The limit is unchanged, and a count of none now fails |
| `TestPauseRefusesAWriteOnAReplicationConnectionInTheEnd` | Its `backend-wait` of 1 ms also bounded the look-ups of its logins | It sets that by a reload, after the logins |
| `TestFailover` | Found by reading: a health check could see a commit that the standby lacked at the crash | The standby must catch up first |
| `TestCases`, `TestCopy` | They gathered their rows up to three times, since a slow flush makes batches smaller. With 10 s for a slow flush, none does | They gather once |

## A server that is late on purpose

A case failed once in CI on a quiet machine, where overload had never shown it. So we made rare orders likely without tripping any time limit:

- The node slept 1 to 6 ms ahead of up to 8% of its 1,900 statements that lock, count, log, close or use a channel. Each process drew its own.
- The server slept up to 6 ms around a message, 10 ms after a signal and 30 ms before it ended a session.
- In many of the runs, autovacuum woke every second.

| Ran so | Failed |
|---|---|
| The scripts of test/known, 4,700 times in all, on 15 and 18; five runs in six had a late node or server | None |
| The newest tests of access, merging, operation and sessions, 4 or 30 times each | None |
| test/faults, test/operation, test/sessions, test/merging but for PostGIS, and the drivers, once each | None |
| The six short campaigns, seven times each on 15, with nothing late | None |
| The internal tests that use a server or a socket, 8 times each, with only the server late | None |
| test/access, three times | Four, in the one run with autovacuum |

| Test | Cause | Change |
|---|---|---|
| `TestListenerIsToldWhenThePrimaryIsReplaced`, and two of `TestSwitchoverIsFollowed..` | The promoted standby lacked a commit, so the node rightly ended its clients. Inferred: that of an automatic `ANALYZE` | The servers of test/access have no autovacuum. All four then passed six such runs of six |
| `TestLockedDatabaseHoldsUpOnlyItsOwnClients` | Inferred: it counts all who wait for a lock, and a worker of autovacuum waited too | The same |
| Two cases with a `CONNECTION LIMIT`, and one that cancels | By reading: an earlier backend could still count, and the statement might not have begun | They wait for those events |

On two cores `make test` had grown to 12 min 14 s, with an empty build cache and PostgreSQL 15. The 35 tests that took ten seconds there went to `make test-long`, and vetting is left to `make lint`.
It then took 9 min 33 s. Other work shared those cores during both runs.
Copying one cluster in place of `initdb` would save 0.4 s of CPU for each server. We did not, since all servers would then count as one cluster.
