# A flush held replies that nothing had foreseen

Cases: `crash-burst-of-wide-results-behind-a-small-one-exhausts-memory`, `crash-huge-notice-of-a-merged-row-is-read-whole`. Found by models that looked for memory which nothing counts.

**How it showed.** 3,000 units that returned 480 KB each, after small ones, took a node far past a limit of 200 MB. So did one notice of 100 MB from a merged row's trigger.

**Cause.** A batch was cut by its form's last replies. Notices and items with a text search had no other bound, and results only one for each row.

**Fix.** A flush whose replies could exceed 4 MiB reads them before it sends its Sync. Past that bound it discards them and rolls back, and the sessions run its rows.
That alone left 207 to 425 MB, since committed results waited for their clients. So a unit that has returned over 256 KB now sends its form's next rows to their sessions, those that are parked too.
One over 64 KB does so while 8 MiB of such results wait.

At first every unit over 64 KB did. Replays have few backends, so 600 such units with a timeout of a second mostly failed: `wrong-timeout-fails-a-burst-of-units-with-wide-results`, which a model testing wide results found.
With only the test of what waits, the first case peaked at 265 to 285 MB in three runs of six, since the copies outran the collector.

| Considered | Why not |
|---|---|
| Cancel the flush once it has sent too much | The cancel races with the commit |
| Have the server add the results up in a setting | It cannot count notices |
| Assume the worst of each row | Every batch that returns a text would have 16 rows |

**Cost.** One more round trip, with the rows' locks held, for a flush that may raise a notice or returns a text search, and for one with over 64 rows that return a computed or stored value of variable length. It was not measured.
A burst of units over 256 KB can outlast its clients' timeouts while it waits for backends.
A suspect that may raise a notice runs in its session.

**Before PostgreSQL 17** nothing ends a flush that waits for its Sync, so a stopped node kept its keys, and at first flushes did not wait there. But those servers do end an idle block.
So the flush sends `BEGIN` behind its rows, with an idle timeout of 5 s, reads its replies, and then sends `COMMIT`. `hang-flush-that-waits-for-its-replies-keeps-its-keys` tests that the keys come free. The first case depends on the collector's timing, and is not kept.

**One table's backlog hit others.** Found by a model testing this fix. The 8 MiB were counted for the whole node, so clients that had stopped reading sent every table's wide units to their sessions. In one run of two, a burst of 600 then got 57014.
They are now counted for each form, and halved while all together hold over 32 MiB. Many such forms can so hold more than before. `TestBacklogOfOneFormStreamsNoOther` shows it.

**Tests.** `TestBatchWithUnforeseenRepliesRunsRowByRow`, `TestUnitsWithHugeResultsRunAlone` and `TestWideUnitsStreamOnlyBehindABacklog`.
