# A skipped row was uncertain for want of two rights

Case: `wrong-skipped-insert-is-uncertain-without-two-rights`. Found by a model following leads.

**How it showed.** With `pg_logical_emit_message` and `lo_create` revoked, a merged insert that `DO NOTHING` skipped got 08007.

**Cause.** A flush wrote its barrier as its clients' role.

**Fix.** If the server refuses that, the flush joins the node's own barrier.

**Cost.** None.

**Test.** The case.
