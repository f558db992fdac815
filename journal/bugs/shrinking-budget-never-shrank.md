# A busy node made no room while direct clients came and went

Case: `hang-busy-node-makes-no-room-while-direct-clients-come-and-go`. Found by a model testing the fix that caused it, which lets a budget shrink only as earlier leases end.

**How it showed.** Two minutes after a node had joined, the budgets were still 49 and 3.

**Cause.** Each fall of the share, also by one, counted the leases granted since among the earlier ones.

**Fix.** They are not counted again while the budget is still above the share. The case then had 26 and 26 within half a minute.

**Cost.** None was seen: until then the budget follows the earlier leases, and hardly the share.

**Test.** `TestLeasesGrantedWhileTheBudgetShrinksAreNoElders`, which failed without the fix.
