# Held call that skips a duplicate in other words is dropped

Case: loss-held-call-that-skips-a-duplicate-in-other-words-is-dropped

Found by a model testing merged writes.

**How it showed.** A function stores a reading under a key of device and second, and ignores a duplicate by EXCEPTION WHEN integrity_constraint_violation. One device reports every 1.3 s during a PAUSE. After RESUME the calls get one second, and all but one are skipped. Their clients get success, where the node promises 40001.

**Cause.** skipping in internal/plain/race.go lists the words by which an insert may meet a key without an error. MayRace and storing.maySkip rest on it, text by text.

**Fix.** An insert may notice a duplicate if there is any handler, rule or other mention of its table. The list of words is gone. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/fixed/loss-held-call-that-skips-a-duplicate-in-other-words-is-dropped.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
