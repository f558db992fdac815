# A barrier failed for a read-only role

Case: `wrong-read-of-a-read-only-role-gets-08007`. Found by a model testing the fixes for sessions.

**How it showed.** A role was read-only by default and could not call `pg_logical_emit_message`. On PostgreSQL 18, its read by dynamic SQL got 08007.

**Cause.** [A fix](skip-went-unseen.md) gave such reads a barrier, whose fallback `lo_create` is refused in a read-only transaction.

**Fix.** After 25006 the barrier runs again in a transaction that may write.

**Cost.** One more round trip for such a role.

**Test.** `TestBarrierOfAReadOnlyRoleThatMayNotEmit` in internal/upstream/backend, which failed without the fix.
