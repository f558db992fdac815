# A drain repeated its error, and wedged psycopg

Case: `hang-drain-wedges-psycopg-worker-in-pipeline-mode`. Found by a model testing drivers under faults.

**How it showed.** A psycopg 3.2 worker read 100 KB and called `executemany` while its node drained. Every later call failed with "cannot exit pipeline mode while busy", and the connection never showed as closed.

**Cause.** The node stays until a client has had time to read its replies. Meanwhile it answered every Sync and Flush with another 57P01. psycopg ends a pipeline with a bare Sync, and loses count at an error for that.

**Fix.** Each request gets one error. After a refusal, a bare Sync and all behind it get only the close. A plain ReadyForQuery would [mislead postgres.js](extra-sync-confirmed-the-next-statement.md).

**Cost.** That Sync waits for the close: a second for each 128 KB that the client was sent just before, and at most a minute or `drain-timeout`.

**Test.** `TestDrainRefusesEachRequestOnceAndNoBareSync` in test/operation, which failed without the fix.
