# Studies, checks and probes ran other roles' operators

Case: `leak-study-runs-one-roles-operator-with-another-roles-rights`. Found by a model testing logins.

**How it showed.** A superuser's insert, with every name qualified, ran a tenant's operator `>=` for `oid` and `integer` hundreds of times.

**Cause.** Those queries run under the client's path, and had bare operators and types. So did the read-back of settings and drawn values, the load's query, and the `CASE x WHEN` that stands for `currval`.

**Fix.** Studies run under the node's path, and take the client's only to look a name up. What must run under the client's path is qualified. See [own-sql.md](../own-sql.md).

**Tried.** The argument of `currval` is now kept in a setting. Reading that without `missing_ok` failed, since the planner calls stable functions for its estimates before anything is set.

**Cost.** One more small statement in each of a study's round trips, which was not timed. A rewritten `currval` sets a setting at each call: a model testing passing through found `WHERE id = currval(..)`, which scans the table directly too, up to 6 times slower. That setting, `pgcarpool.sequence`, then reads as empty for the backend's next client.

**Tests.** `TestOwnSQLUsesNoNamesake`.
