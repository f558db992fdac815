# Upserts under a partial index with a rounded time overwrite each other

Case: loss-upserts-under-a-partial-index-with-a-rounded-time-overwrite-each-other

Found by a model testing merged writes.

**How it showed.** Readings have a soft delete, so their unique key of device and second is partial: WHERE NOT deleted. They are upserted by that key, and the time defaults to now(). Each device reports every 1.3 s, while a migration holds the table. Directly all readings are stored. Through a node those that waited for a backend start together, get one second, and overwrite each other. Their clients get success, where the node promises 40001.

**Cause.** keyHazard in internal/merge/plan/hazard.go skips a key unless builder.arbitrates, which wants the key's columns to equal conflictKey(). That also has the columns of the target's WHERE, and Key.Columns lacks those of an index's predicate. So no key is the arbiter, the plan has no Hazard, and the session skips the keys as planned.

**Fix.** Every unique key counts, whichever the conflict target names. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/timed/loss-upserts-under-a-partial-index-with-a-rounded-time-overwrite-each-other.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
