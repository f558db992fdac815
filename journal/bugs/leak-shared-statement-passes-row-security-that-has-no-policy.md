# A shared statement passed row security that has no policy

Case: `leak-shared-statement-passes-row-security-that-has-no-policy`.

Found by a model testing merged reads and shared plans.

**How it showed.** On 16 and 17 a role lost `BYPASSRLS`, and a new statement of it still wrote to a table that was closed by having no policy.

**Cause.** Only a policy kept a statement from being bare. `relrowsecurity` was not read.

**Fix.** It is read, and is part of a relation's version. See [the rule](../no-plan-outlives-a-change.md).

**Test.** The case, and `TestPlansFollowEveryKindOfChange`.
