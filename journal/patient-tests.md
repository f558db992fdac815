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
