# Two stalled commits hid a function from the check

Found by the model that built [the rule for first uses](../first-uses.md), by reading. It was in no release.

**How it showed.** A debugger held two server processes at `AtEOXact_Inval`: one had made an overload that sets `work_mem`, and the other had dropped it.
A client's transaction called it in between. Its check passed, and the next client had the setting.

**Cause.** The row was in neither stamp, and the backend had been told of no change.

**Fix.** A commit releases its locks only after it has told the others, and a drop locks its object. So the stamp fails while any function or constraint is locked exclusively, and otherwise hears of all DDL before it asks.

**Cost.** A copy of the lock table for each first use of a function, type or domain. While a transaction that has dropped one is open, in any database, such uses are swept.

**Test.** The debugger's play leaked before and not after, on PostgreSQL 18. CI has no debugger, so `TestStampDoubtsADropThatIsNotOver` holds the same locks by an open transaction.
