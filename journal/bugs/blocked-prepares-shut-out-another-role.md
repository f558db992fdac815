# One role's blocked statements took another's place

Case: `hang-role-whose-prepares-are-blocked-shuts-out-another`. Found by a model testing [the fix](prepare-waited-behind-open-transactions.md) that caused it.

**How it showed.** Many clients of one role prepared a statement on a locked table, and one more ran one. Under budgets of 24 and 36, another role's read of a free table got 53300.

**Cause.** A login's first lease for another use could have the same spare place as another role's first. Once a Parse had a queue of its own, the plain statement was such a use. A first pin or a large row was one already.

**Fix.** No login that has a statement under way gets the last two spare places. That was the rule for a Parse alone, which now needs none of its own.

**Cost.** Under a budget of 24 to 35, a login whose transactions hold all backends gets no further one for its first pin or a row that runs alone. Nor does a third login's flush, while two are under way.

**Test.** The case, and `TestBlockedRolesShutOutNoOther`.
