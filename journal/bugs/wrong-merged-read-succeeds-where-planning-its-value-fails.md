# A merged read succeeded where planning its value fails

Case: `wrong-merged-read-succeeds-where-planning-its-value-fails`. Found by a model trying suspected losses.

**How it showed.** `1 / (0 = $1)::int` gave no error when no row was found.

**Cause.** A parameter beside any comparison allowed a generic plan, even if the result was computed with.

**Fix.** A plan is generic only if each comparison with a parameter stands in a `WHERE`, `ON` or `HAVING` under nothing but `AND`, `OR` and `NOT`.

**Test.** The case, and `TestTextDecidesHowAFormRides`.
