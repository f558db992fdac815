# A shared statement wrote a composite type's old fields

Case: `loss-shared-statement-writes-a-composite-types-old-fields`.

Found by a model reading the code against PostgreSQL's source.

**How it showed.** After a field was dropped and added again, new clients' values went into the dropped one.

**Cause.** The guard asked whether any relation had changed only for statements that run code.

**Fix.** Every guard asks that. See [the rule](../no-plan-outlives-a-change.md).

**Test.** The case, and `TestPlansFollowEveryKindOfChange`.
