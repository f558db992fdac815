# Blocked transactions took the flushes' places

Case: `hang-blocked-transactions-take-the-flushes-places-from-other-roles`. Found by a model testing new fixes of the pool. No release has had it.

**How it showed.** Ten other roles evicted each other's backends, and their inserts took ten times as long.

**Cause.** Statements that were [set apart](../set-apart.md) had three of the flushes' four places, and waited there for a row.

**Fix.** They get half at most. That only moves the limit: beside such a crowd, other roles have up to two places fewer than they would without setting apart.

**Test.** The case, which is timed.
