# Readings whose trigger puts now in a rounded key are dropped

Case: loss-readings-whose-trigger-puts-now-in-a-rounded-key-are-dropped

Found by a model testing merged writes.

**How it showed.** Readings are keyed by device and second, and inserted with ON CONFLICT DO NOTHING. A BEFORE INSERT trigger fills the key's time with now(). Each device reports every 1.3 s, while a migration holds the table. Directly each reading has the time at which it came, and all are stored. Through a node those that waited for a backend start together, get one second, and all but one are skipped. Their clients get success, where the node promises 40001.

**Cause.** markComputedTimes in internal/merge/plan/sametime.go counts a trigger's column as timed only under share-transaction, for the running clock, or if the trigger sees another timed column. For a trigger that calls now() the plan is refused as Built with no Hazard, findExposure in internal/merge/late.go reports it as known, and mayLose in internal/plain/late.go then skips the table's keys (planned). So neither judge looks.

**Fix.** One judge serves plans and sessions, so no key is left to the other. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/timed/loss-readings-whose-trigger-puts-now-in-a-rounded-key-are-dropped.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
