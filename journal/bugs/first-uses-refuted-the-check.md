# A first use of a schema or a partition's trigger refuted the check

Cases: `hang-schema-for-each-tenant-slows-transactions-fiftyfold` and `hang-trigger-on-many-partitions-slows-transactions-a-hundredfold`. Found by models testing rights and stress.

**How it showed.** Transactions took 50 to 100 times as long, until each backend had met each of thousands of schemas or partitions.

**Cause.** Any read of `pg_namespace`, `pg_proc` or `pg_type` was taken for DDL. All was verified again, one session at a time.

**Fix.** Such reads pass if the backend shows that none of those has changed: [first-uses.md](../first-uses.md), which also has the cost and what remains.

**Tests.** `TestFirstUsesOfSchemasFunctionsAndTypesRefuteNoCheck` and `TestPassingChangeIsNotTakenForAFirstUse`.
