# Older upsert that sets the whole excluded row beats a newer one

Case: loss-older-upsert-that-sets-the-whole-excluded-row-beats-a-newer-one

Found by a model testing merged writes.

**How it showed.** An upsert takes the whole proposed row by the usual idiom, SET (..) = ROW(EXCLUDED.*), WHERE state.at < EXCLUDED.at, and at defaults to now(). It passes through. It is held by a PAUSE of its node, while a newer state is confirmed through another node. After RESUME it runs with a late time, and overwrites the newer state. Its client gets success, where the node promises 40001.

**Cause.** readOrigins in internal/plain/timing.go knows EXCLUDED.column and NEW.column, but takes EXCLUDED.* and NEW.* for a bare name with no timing. So row.isGuarded in late.go does not see that SET stores the time. The planner cannot parse the statement, and gives no Hazard.

**Fix.** A whole row of EXCLUDED or NEW stands for all its columns. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/fixed/loss-older-upsert-that-sets-the-whole-excluded-row-beats-a-newer-one.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
