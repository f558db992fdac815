# A reset on a lent backend led to unproved code

Case: leak-reset-on-a-lent-backend-leads-to-code-that-no-proof-has-seen

**Found by** a model testing rights and shared backends.

**How it showed.** A tenant's function took a role, and other tenants' clients then ran as that role.

**Cause.** The node completed a `SET LOCAL search_path TO DEFAULT` on a lent backend with a path that its proofs did not search.

**Fix.** [No backend is lent to a transaction](../lent-backends.md#only-single-statements). The completing of resets is deleted.

**Test.** [The case](../../test/known/fixed/leak-reset-on-a-lent-backend-leads-to-code-that-no-proof-has-seen.py), and `test/sessions/lent_test.go`.
