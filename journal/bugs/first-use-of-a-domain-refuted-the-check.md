# Each first use of a domain refuted the check

**Partly open.** Case: `hang-domain-for-each-tenant-refutes-each-first-check`. Found by a model testing a schema for each tenant.

**How it showed.** With a domain in each tenant's schema, each backend's first transaction for a tenant cost a verification and a sweep.

**Cause.** No sign told a first read of a domain's checks from a check that had come and gone.

**Fix.** [The built-in domains give one](../first-uses.md), for up to five new domains in a transaction. More still refute: `hang-six-domains-for-each-tenant-refute-each-first-check`.
We did not have a backend read all domains ahead: it would fix their SQL functions under the wrong client's path and role, and any new constraint undoes it.

**Tried.** Without the bound of five the open case passes, but a check that came and went leaked its setting in `TestPassingChangeIsNotTakenForAFirstUse`.
More witnesses would have to be users' domains, whose owners could then run code as any client. Left to try: lifting the bound where the proof shows that no built-in domain is reached, which it does not follow today.

**Cost.** Such a first use scans `pg_constraint`.

**Test.** `TestFirstUsesOfSchemasFunctionsAndTypesRefuteNoCheck` and `TestPassingChangeIsNotTakenForAFirstUse`.
