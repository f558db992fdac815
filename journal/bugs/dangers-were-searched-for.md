# The hint searched for known dangers

**Seen:** a backup, an origin or a setting was lost or reached another client whenever code got there by a way that the hint did not know: a function named by a table's row,
a trigger behind a cascade, a catalog that could not be read, or on 19 a function with a new argument. A column named like a table cost a backend for each read.

**Cause:** what was not recognised counted as harmless, or as something that a search of the session could find afterwards.

**Fix:** package `plain` is a whitelist, and what it does not understand makes an owner. See [proof.md](../proof.md).

**Test:** `TestVerdicts`, `TestGeneratedCode`, `TestListsCoverTheServer` and `FuzzNames` in `internal/plain`.
