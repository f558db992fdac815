# A bare statement read a schema that its role had lost

Case: `leak-bare-statement-reads-and-writes-a-schema-that-its-role-has-lost`.

Found by a model trying suspected losses.

**How it showed.** A role had `USAGE` on a schema only by a group, and lost that group. Its prepared statement still read and wrote the table, by other clients' copy.

**Cause.** A bare copy is lent with no look, and the server ends no plan when a membership goes.

**Fix.** A statement is bare only if each of its relations is in a schema that is open to `PUBLIC`. Any other is guarded, and the guard asks about roles. See [the rule](../no-plan-outlives-a-change.md).

**Test.** The case, and `TestPlansFollowEveryKindOfChange`.
