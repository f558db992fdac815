# Older update beats a newer one under a triggers guard

Case: loss-older-update-beats-a-newer-one-under-a-triggers-guard

Found by a model testing merged writes.

**How it showed.** A table lets the last writer win by the usual trigger: IF NEW.at <= OLD.at THEN RETURN NULL. Clients send UPDATE .. SET at = now() by key, while a migration holds the table. A second later another client writes a newer state. Directly each update has the time at which it came, so the newer state stays in whatever order they get the lock. Through a node the updates merge, and get the time of their flush, behind the lock. They pass the trigger and overwrite the newer state. Every client gets success, and none gets 40001.

**Cause.** comparedTimes in internal/merge/plan/arrival.go looks only at the statement's own WHERE and SET. A trigger that consults a timed column of NEW and OLD (Work.Consulted), or has it in its WHEN, sets neither AtArrival nor a Hazard, though lateSoloMayLose knows that rule for solo rows. Rows that are left to their sessions are not refused either: row.written in internal/plain/late.go takes NEW.at only from what a write inserts, so for an UPDATE it has no timing.

**Fix.** A plan that runs code asks the judge, which reads triggers and their conditions. With a risk its rows get their arrival. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/timed/loss-older-update-beats-a-newer-one-under-a-triggers-guard.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
