# A tenant whose schema was gone spoiled the others' flushes

Case: hang-tenant-whose-schema-is-gone-spoils-all-others-flushes

Found by a model testing tenants and bad rows.

**How it showed.** For a minute after a schema was dropped, renamed or closed, each of its clients' rows rolled back a shared flush, and had other tenants' rows run alone.

**Cause.** The check raised 3F000 or 42501 in place of its own error. That was taken for a bad row, so the table was never found stale.

**Fix.** An error of class 3F or 42 in a table's check refutes that table. A look raises none, and after a failure a second query names its tables. See [the design](../tenants-with-code.md).

**Test.** `TestFlushCostsWhatItsOwnTablesCost`, and the case, which is among the timed ones.
