# Wait for a look up is no hold so a reading is skipped

Case: loss-wait-for-a-look-up-is-no-hold-so-a-reading-is-skipped

Found by a model checking a record of clients under faults.

**How it showed.** A reading is skipped in silence, since the transaction before it was held for a second or more after it had got its backend, and was not refused. A pipeline has BEGIN, a known insert, one that is new to the node, and COMMIT. The node sends none of it until it has looked the new table up on another backend. That wait counts as no hold. So the row gets a late `now()` under a key with a rounded time, and the next reading, sent over a second after it, meets that key.

**Cause.** `noteHeld` (internal/session/late.go) weighs the hold once, in `acquire`. `proveAhead` (internal/session/reach.go) then waits for up to 2 s with BEGIN still unsent, and `refusesLate` goes by the old weight.

**Fix.** A hold is weighed again until the transaction's first message has been written. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/timed/loss-wait-for-a-look-up-is-no-hold-so-a-reading-is-skipped.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
