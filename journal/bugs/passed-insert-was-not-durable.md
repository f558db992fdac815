# An insert that passed through was not durable

Cases: `loss-crash-after-insert-into-table-that-was-missing`, `loss-success-though-standby-never-got-the-row`. Found by a model in an earlier test of
0.1.0.

**How it showed.** With `synchronous_commit=off`, a crash lost acknowledged rows of a client that had once inserted before its table existed. And an
insert that passed through succeeded although its wait for the standby was cancelled.

**Cause.** Only flushes and replays raised the commit's level and watched for the server's warning. A study that failed for any reason was remembered
as a refusal, which sent ordinary inserts down the other path.

**Fix.** Durability no longer depends on the path. Every commit is [made durable](../durable-commits.md) before its success leaves, and a wait that
somebody else cancels gives 08007. [success-before-durable](success-before-durable.md) has the later steps.

**Cost.** A lone insert waits for the disk whatever its client has set.

**Test.** `TestRowAfterAFailedStudySurvivesCrash` in test/faults, and `TestEveryLoneInsertCommitsDurably` in test/sessions.
