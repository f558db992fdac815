# Each first use of a domain refuted the check

Cases: `hang-domain-for-each-tenant-refutes-each-first-check` and `hang-six-domains-for-each-tenant-refute-each-first-check`. Found by a model testing a schema for each tenant.

**How it showed.** With a domain in each tenant's schema, each backend's first transaction for a tenant cost a verification and a sweep.

**Cause.** No sign told a first read of a domain's checks from a check that had come and gone.

**Fix.** [The built-in domains give one](../first-uses.md), for up to five new domains in a transaction.
We did not have a backend read all domains ahead: it would fix their SQL functions under the wrong client's path and role, and any new constraint undoes it.

**Tried.** Without the bound of five the open case passes, but a check that came and went leaked its setting in `TestPassingChangeIsNotTakenForAFirstUse`.

**More than five.** The domains of the transaction's own proofs are further witnesses. A query that names them has the backend read their checks, and runs none. If a constraint had changed, each witness
would have cost a read since, and the changed one a read before. So no more reads than witnesses means no change. Of 100 tenants with six domains, 1 check was refuted in place of 100,
and they took 1.3 to 1.5 s in place of 2.7 to 3.0 (two runs on PostgreSQL 18, on a busy machine).

**Left.** A transaction that also finds a type by its name for the first time still refutes, and so does one with over five domains that are built on others, or that its login may not name.

**Cost.** Such a first use scans `pg_constraint`, and with over five domains takes three more round trips.

**Test.** `TestFirstUsesOfSchemasFunctionsAndTypesRefuteNoCheck` and `TestPassingChangeIsNotTakenForAFirstUse`.
