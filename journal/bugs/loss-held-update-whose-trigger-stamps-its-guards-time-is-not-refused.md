# Held update whose trigger stamps its guards time is not refused

Case: loss-held-update-whose-trigger-stamps-its-guards-time-is-not-refused

Found by a model testing merged writes.

**How it showed.** A table has the commonest trigger, NEW.updated_at := now(), and its writers let the last one win: WHERE id = $1 AND updated_at < now(). While a migration holds the table, more of them come than the node has backends. A second later another client writes a newer state. Directly each update has the time at which it came, so the newer state stays. Through a node those that waited for a backend start behind the lock with a later time, and overwrite it. They get success, where the node promises 40001.

**Cause.** row.isGuarded in internal/plain/late.go wants the guard's column among those that the statement's SET assigns (r.updated), and ignores what a trigger assigns (r.stamps). guardHazard in internal/merge/plan/hazard.go likewise goes only through Conflict.Set, so the refusal has no Hazard.

**Fix.** A column that a trigger may give the time counts as stamped. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/timed/loss-held-update-whose-trigger-stamps-its-guards-time-is-not-refused.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
