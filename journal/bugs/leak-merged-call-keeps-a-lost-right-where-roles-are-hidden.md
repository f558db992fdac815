# A merged call kept a lost right where roles are hidden

Case: `leak-merged-call-keeps-a-lost-right-where-roles-are-hidden`.

Found by a model testing rights and shared backends.

**How it showed.** With `pg_roles` closed, a definer lost a schema, and a client's call still read it for up to a second, by another's plan.

**Cause.** Where the check could not cover the roles, plans lasted for a second.

**Fix.** Plans that the check does not cover last for one flush. See [the rule](../no-plan-outlives-a-change.md).

**Test.** The case, and `TestPlansFollowEveryKindOfChange`.
