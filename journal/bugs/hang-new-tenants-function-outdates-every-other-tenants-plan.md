# One tenant's function outdated every tenant's plan

Case: hang-new-tenants-function-outdates-every-other-tenants-plan

Found by a model testing tenants and bad rows.

**How it showed.** Each sign-up rolled back a flush for each tenant, and had all of them studied again.

**Cause.** A table's check watched every function that shared a name with one of its own, in all schemas.

**Fix.** A trigger's function is watched by its OID, and any other in its own schema and on the search path. See [the design](../tenants-with-code.md).

**Test.** `TestFlushCostsWhatItsOwnTablesCost`, and the case, which is among the timed ones.
