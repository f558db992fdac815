# A merged trigger used a composite column's old field

Case: `loss-merged-trigger-uses-a-composite-columns-old-field`.

Found by a model reading the code against PostgreSQL's source.

**How it showed.** After a field was dropped and added again, a trigger copied the dropped one, and stored NULL.

**Cause.** A plan holds a field's number. The table's version has none of the fields of its columns' types.

**Fix.** The flushes of a table with a composite type anywhere in a column keep no plan. See [the rule](../no-plan-outlives-a-change.md).

**Test.** The case, and `TestPlansFollowEveryKindOfChange`.
