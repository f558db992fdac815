# A moved transaction reset its path on a lent backend

Case: loss-moved-transaction-resets-its-path-on-a-lent-backend

**Found by** a model testing rights and shared backends.

**How it showed.** A confirmed row was stored in `public`, not in its tenant's schema.

**Cause.** A transaction that moved got a lent backend by its next statement alone, and its `SET LOCAL .. TO DEFAULT` was repeated there unjudged.

**Fix.** [No backend is lent to a transaction](../lent-backends.md#only-single-statements). So the node repeats nothing there.

**Test.** [The case](../../test/known/fixed/loss-moved-transaction-resets-its-path-on-a-lent-backend.py), and `test/sessions/lent_test.go`.
