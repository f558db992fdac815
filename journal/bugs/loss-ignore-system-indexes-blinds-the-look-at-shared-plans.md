# ignore_system_indexes blinded the look at shared plans

Case: `loss-ignore-system-indexes-blinds-the-look-at-shared-plans`.

Found by a model trying suspected losses.

**How it showed.** Under that setting a new client used others' plans past a new overload, and wrote to a table that had been hidden.

**Cause.** The witnesses count scans of the catalog's indexes, which such a backend never makes.

**Fix.** One condition, `catalog.CountsScansSQL`, stands ahead of them all. Such a backend shares nothing, as one without `track_counts`. See [the rule](../no-plan-outlives-a-change.md).

**Test.** The case.
