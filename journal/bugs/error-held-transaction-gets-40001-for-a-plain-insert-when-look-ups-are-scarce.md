# Held transaction gets 40001 for a plain insert when look ups are scarce

Case: error-held-transaction-gets-40001-for-a-plain-insert-when-look-ups-are-scarce

Found by a model testing at the limits.

**How it showed.** A transaction has waited over a second for its backend, and then sends a statement whose table the node has not read yet. No backend is free for that look-up. A plain INSERT, an UPDATE of a counter and even a SELECT then get 40001, "the write was not run because ... its time would decide a conflict". The database has no column of time and no function at all. It was first seen under overload with no connection limit: 200 busy roles on three nodes. The case takes the manual's limit of three, to be certain.

**Cause.** session/reach.go, proveAhead, drops the error of its look-up, so the verdict stays Unread, which counts as Unseen (plain/prover.go). session/late.go, mayMeetUnseen, then asks HasTimedKey by the same scarce way, and takes its failure for a yes. schema/timed.go keeps that error for others.

**Fix.** A look-up that finds no other backend is read on the client's own, under a savepoint. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/fixed/error-held-transaction-gets-40001-for-a-plain-insert-when-look-ups-are-scarce.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
