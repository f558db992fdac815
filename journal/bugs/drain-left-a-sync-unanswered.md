# A drain left the Sync of a flushed request unanswered

Case: `hang-drain-hangs-a-node-postgres-query-stream`. Found by a model testing how sessions end.

**How it showed.** A `pg-query-stream` that began on a draining node neither ended nor failed, and kept its pool's slot.

**Cause.** The node answered the Flush with 57P01, and closed at the Sync. The stream waits for ReadyForQuery.

**Fix.** The node stays up to a second for that Sync, and answers it.

**Cost.** A client that sends none is closed a second later.

**Test.** `TestDrainAnswersTheSyncOfAFlushedRequest` in test/operation, which failed five times in five without the fix.
