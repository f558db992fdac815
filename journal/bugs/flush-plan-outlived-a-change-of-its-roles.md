# A flush's plan outlived a change of its roles

Found by a model that read, in the source of PostgreSQL 15 to 18, each place where the parser, rewriter or planner asks about a role.

**How it showed.** For up to a second, a client that took a function's branch for the first time met another's plan of it. On 16.14 and 17.10 that plan still read past row security after
its role had lost `BYPASSRLS` or the group that owns the table. On all four, a `SECURITY DEFINER` function went on using a schema that its owner had lost.

**Cause.** The check asked, object by object, what the *current* role may do. It had no question for whether policies apply to a table that a function reaches, and none for a definer.

**What a plan holds of a role.** The right to each schema that it names, tested by the parser. The right to a function that it folds or inlines. Whether policies apply, and which.
The planner also asks who may see statistics, which changes no answer. Minor releases since August 2026 end plans with policies at any change of a role; none ends the others.

**Considered.** More questions for each object and role: that list had failed twice. A digest of all roles: it grows with their number, and a server whose roles come and go would roll flushes back all day.

**Fix.** All three follow from a role's groups, three of their attributes, and the database's owner. The check has those for the current role and each definer. It also has the labels of every
enum inside the types that the functions use, and the three settings that shape a literal and that only a reload changes. A role that may not read `pg_roles` has the old check.

**Test.** `TestFlushKeepsNoPlanPastAChangeOfItsRoles`.
