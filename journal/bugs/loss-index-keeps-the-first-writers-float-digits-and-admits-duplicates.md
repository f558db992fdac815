# An index kept the first writer's float digits

Case: `loss-index-keeps-the-first-writers-float-digits-and-admits-duplicates`.

Found by a model trying suspected losses.

**How it showed.** A unique index called a SQL function that prints a constant float. Other clients' entries got the first writer's digits, so duplicates were admitted.

**Cause.** An inlined body in a string counted as depending on settings only if it had a string that may be a time.

**Fix.** It counts unless it has no source of a float, a bytea or the like: no such type, call or operator. The backend then serves only clients with the same settings. See [the rule](../no-plan-outlives-a-change.md).

**Test.** The case, and `TestVerdicts`.
