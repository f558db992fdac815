# A merged trigger stored the former role of a name

Case: `loss-merged-trigger-stores-the-former-role-of-a-name`.

Found by a model testing transactions and PostgreSQL 19.

**How it showed.** After two roles were renamed, `'on_call'::regrole` in a trigger still gave the former one, for up to a minute.

**Cause.** Four lists had the types whose literals are names. The flushes' lacked `regrole`.

**Fix.** One list has the types that are harmless. See [the rule](../no-plan-outlives-a-change.md).

**Test.** The case, and `TestPlansFollowEveryKindOfChange`.
