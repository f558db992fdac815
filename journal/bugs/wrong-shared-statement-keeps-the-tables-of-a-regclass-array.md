# A shared statement kept the tables of a regclass array

Case: `wrong-shared-statement-keeps-the-tables-of-a-regclass-array`.

Found by a model reading the code against PostgreSQL's source.

**How it showed.** After two tables were swapped, a new client's `'{..}'::regclass[]` still meant the old one.

**Cause.** `regclass` was taken to be safe, but the server follows only a single constant of it.

**Fix.** It is not listed, except as the argument of `nextval`, `currval` and `setval`. See [the rule](../no-plan-outlives-a-change.md).

**Test.** The case, and `TestPlansFollowEveryKindOfChange`.
