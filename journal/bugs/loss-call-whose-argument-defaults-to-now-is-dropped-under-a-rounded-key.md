# Call whose argument defaults to now is dropped under a rounded key

Case: loss-call-whose-argument-defaults-to-now-is-dropped-under-a-rounded-key

Found by a model testing merged writes.

**How it showed.** A function stores a reading under a key of device and second, with ON CONFLICT DO NOTHING. Its time is an argument with DEFAULT now(), which callers leave out. Each device reports every 1.3 s, while a migration holds the table. Directly all readings are stored. Through a node the calls that waited for a backend start together, get one second, and all but one are skipped. Their clients get success, where the node promises 40001.

**Cause.** lateJudge.readFunction in internal/plain/late.go reads a function's body, but not the defaults of its arguments (proargdefaults), so no clock is seen.

**Fix.** Each argument is followed from its call or its default. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/timed/loss-call-whose-argument-defaults-to-now-is-dropped-under-a-rounded-key.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
