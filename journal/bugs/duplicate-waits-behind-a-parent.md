# A duplicate waits behind a locked parent

**Open.** Case: `wrong-duplicate-behind-a-locked-parent-times-out`. Found by a model testing [the fix](crowd-was-tried-row-by-row.md) that caused it,
which stays since the old bug stored rows after their timeout and timed out free ones.

**How it shows.** Hundreds of inserts wait for one parent row. Others of its children repeat a stored key, and get 57014 where a direct client gets 23505 at once.

**Cause.** A child of a locked parent waits untried, though the server tests keys first.

**Tried.** Rows of a table with a unique key went through a flush all the same. On one of the two server versions, 7 of the 40 duplicates still timed out, in one run on a very busy machine.
Each flush finds only one blocked row, so the rows behind are still reached late. It would also undo part of that fix for most tables, so it was dropped.

**Reasoned, not tried.** One look-up of all waiting rows' keys would find the duplicates. That is a new kind of flush, which stores nothing.
