# One locked table stopped other databases

Case: `hang-locked-table-stops-other-databases`. Found by a model in an earlier test of 0.1.0.

**How it showed.** While 30 clients waited for one table, another role's `SELECT` in another database got 53300 after 30 s.

**Cause.** One limit covered the sessions of all logins, and statements that only waited could fill it.

**Fix.** [Spare places](../shared-budget.md#lending) go only to a login that has no lease, and whoever has the fewest is served first.

**Cost.** A login that is alone cannot use those places.

**Test.** `TestBlockedLoginStarvesNoOther` in test/access, which has more waiters than backends. The case's 30 no longer fill the default budget.
