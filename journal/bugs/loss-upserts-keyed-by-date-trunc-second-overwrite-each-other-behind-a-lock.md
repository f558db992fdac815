# Upserts keyed by date trunc second overwrite each other behind a lock

Case: loss-upserts-keyed-by-date-trunc-second-overwrite-each-other-behind-a-lock

Found by a model testing merged writes.

**How it showed.** Readings are upserted under a key of device and date_trunc('second', now()). Such an upsert never merges. Each device reports every 1.3 s, while a migration holds the table. Directly each reading has the time at which it came, and all are stored. Through a node those that waited for a backend start together, get one second, and overwrite each other. Their clients get success, where the node promises 40001.

**Cause.** the unit 'second' is a lifted literal, so the plan's Hazard has Units. Build in internal/merge/plan/plan.go gives a refusal only Hazard.withoutValues(), which is nil if there are Units. findExposure in internal/merge/late.go still reports the statement as known (Built), so mayLose in internal/plain/late.go skips its keys too.

**Fix.** One judge serves plans and sessions, and sees the unit's value. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/timed/loss-upserts-keyed-by-date-trunc-second-overwrite-each-other-behind-a-lock.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
