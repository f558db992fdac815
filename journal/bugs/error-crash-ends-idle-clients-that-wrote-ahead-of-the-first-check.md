# A crash ended idle clients that had written ahead of the first health check

Case: `error-crash-ends-idle-clients-that-wrote-ahead-of-the-first-check`. Found by a model tracing an old failure of `TestPrimaryRestart`, which came again in 3 of 60 runs on starved cores.

**How it showed.** A server with `track_commit_timestamp` was restarted, and crashed seconds later. No commit was lost, but clients that had long been idle got 57P01.

**Cause.** The crash lost the log's end, which only an open transaction had written. The node then [asks about each transaction that has ended](../evidence-for-staying.md#a-seal-that-hides-a-commit) since the last check whose whole log is there.
But a client's dial can end an outage, so all those writes could come ahead of the run's first check. There was then no snapshot to begin from.

**Fix.** The node reads the log's end and a snapshot when it takes a run. That costs one query for each writable host that it weighs.

**Test.** The case, and `TestPrimaryRestart`, which is unchanged. The case holds a query that 0.4.0 spells otherwise, so it says nothing of that release.
