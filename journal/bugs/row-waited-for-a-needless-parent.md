# A duplicate row waited for a parent table that it did not need

Case: `hang-duplicate-row-waits-for-a-parent-it-does-not-need`. Found by a model testing [the fix that caused it](waiting-rows-burned-ids.md).

**How it showed.** An insert waited for a rival's key while a migration locked the parent table. When the rival committed, it got no 23505 until the migration ended.

**Cause.** To waste no IDs, each turn of a waiting row first waited for its parent tables. A duplicate fails before it needs them.

**Fix.** The row itself runs whenever its wait has doubled, from 1 s on, and at least every 16 s. A row with a backend to itself so runs in all but its first few turns.

**Cost.** An ID for each such run. In a crowd the 23505 can come as late again as the row has waited.

**Test.** `TestDuplicatesWaitForNoParent` in test/merging.

**Tried.** The error's context would tell which lock a row has met, but it differs by language and version. We also expected a row with a NULL foreign key
not to need its parent table. Directly it waits for that lock too.
