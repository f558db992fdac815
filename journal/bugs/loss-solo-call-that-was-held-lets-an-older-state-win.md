# Solo call that was held lets an older state win

Case: loss-solo-call-that-was-held-lets-an-older-state-win

Found by a model testing merged writes.

**How it showed.** A function lets the last writer win without a WHERE for it: SET value = CASE WHEN at < now() THEN .. ELSE value END, at = greatest(at, now()). While its calls are few, a node refuses those that a PAUSE has held with 40001, as it promises. Once they are busy they go solo, and then nothing is refused: they run with a late time, and overwrite the newer states that were confirmed meanwhile.

**Cause.** solo rows skip the session's VetLate, and rely on lateSoloMayLose in internal/merge/plan/solo.go. That leaves what functions write to vetTimedWrites in sametime.go, which under sharesCode (always so for a solo plan) objects only to ON CONFLICT and to a further test in WHERE. Any other update that reads the time is let through.

**Fix.** A plan that the judge finds at risk does not go solo. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/timed/loss-solo-call-that-was-held-lets-an-older-state-win.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
