# A flush spelled stored expressions by bare names

Found by a model reading the planner's SQL.

**How it showed.** With `CHECK (cardinality(tags) < 3)`, a guard that was parsed after another role had made `cardinality(text[])` could run that. A default that reads the time, a column's type and the `=` of a key on an enum or `citext` were open likewise. A direct insert reaches all these by OID.

**Cause.** They were printed under the client's path at the study, and parsed under it at any later time. The flush's check comes only after they have run.

**Fix.** They are printed under the node's path, and `sqltext.Qualify` names `pg_catalog` wherever that is meant. A key is compared by the operator of its type's index class.

**Cost.** `NULLIF`, `IS DISTINCT FROM`, `CASE x WHEN` and users' functions that take a domain or any type have no safe spelling. A check with one gets no guard, so its bad rows cost a rollback. A default that has one and also reads `now()` passes through.

**Tests.** `TestOwnSQLUsesNoNamesake`, whose first node has its plans before the namesakes come, and `TestQualify`.
