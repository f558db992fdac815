# A row went to another schema after the database changed its owner

Case: `loss-row-goes-to-another-schema-after-the-database-changes-owner`.

Found by a model trying public bug reports.

**How it showed.** On 15 and 16 a role gained `public` by coming to own the database. New clients' rows went to the next schema on their path.

**Cause.** Backends renewed their paths only when `pg_auth_members` changed, and that does not have `pg_database_owner`.

**Fix.** They do so too when the database's row has changed, or cannot be read. See [the rule](../no-plan-outlives-a-change.md).

**Test.** The case.
