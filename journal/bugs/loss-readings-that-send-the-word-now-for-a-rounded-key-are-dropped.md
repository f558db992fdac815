# Readings that send the word now for a rounded key are dropped

Case: loss-readings-that-send-the-word-now-for-a-rounded-key-are-dropped

Found by a model testing merged writes.

**How it showed.** Readings are keyed by device and second, and inserted with ON CONFLICT DO NOTHING. The client sends the word 'now' for the time, as PHP and shell scripts often do (also as 'NOW()'). One device reports every 1.3 s during a PAUSE. After RESUME the rows run alone, one after the other, get one second, and all but one are skipped. Their clients get success. With now() in the text each row keeps its time of arrival, and all are stored.

**Cause.** a plan's Hazard (internal/merge/plan/hazard.go) comes from the text alone, and a parameter or lifted literal is never timed. Codec.sendable then makes the row a suspect for its word, and flight.mayRun in internal/merge/suspects.go runs it with a late time, since it has no Hazard. In a session its keys count as planned, so nothing looks there either.

**Fix.** A constant or parameter that says now is a clock. A held suspect goes to its session, which judges it with its values. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/fixed/loss-readings-that-send-the-word-now-for-a-rounded-key-are-dropped.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
