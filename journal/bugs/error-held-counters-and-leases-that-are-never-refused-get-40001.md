# Held counters and leases got 40001

Case: error-held-counters-and-leases-that-are-never-refused-get-40001

**Found by** a model testing the judge of late writes. The [one judge](../one-judge-of-times.md) had caused it.

**How it showed.** Six spellings that the manual calls harmless were refused after a pause.

| Spelling | Cause | Now harmless if |
|---|---|---|
| A counter with `CASE`, or one that goes down | Any `CASE`, or no `+`, meant a replaced value | The stored value is a positive term in every arm, and chooses no arm. A counter with a cap is still at risk |
| A stamp by `DEFAULT` or from a variable | Only the clock itself was a stamp | The default is the clock, or the variable gets one value, which is |
| Variables with `%TYPE` | The declaration was read as a value, and its type as rounding | The column keeps its microseconds, in every reached table of that name |
| `now() + 5 * interval '-1 min'` | A product had both signs | One factor is known to be negative, and the other positive |

**Test.** The case, and 23 lines of internal/plain/testdata/late.sql, of which 14 must stay at risk.
