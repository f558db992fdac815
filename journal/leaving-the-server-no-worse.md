# Leaving the server no worse

A flush has a timeout and keeps its plans, which a client's own statement may not. Each could go on harming. Only the chosen designs were built; the others were judged on paper.

## Work that a timeout cancels

Some work falls on whichever statement comes next, and begins anew if that is cancelled: a GIN index's clean-up, a trigger that prunes a log, or a new backend's first plan of many partitions.

| Option | Verdict |
|---|---|
| One row with no timeout | It loses the race: another flush has taken the clean-up's lock by then |
| A longer timeout for that table's flushes | A batch would hold its rows past `deadlock_timeout`, and the limits on a stopped node's transaction would cancel it still |
| `gin_clean_pending_list`, or a high `gin_pending_list_limit` in flushes | The first needs the owner, an index's own option beats the second, and both know only GIN |
| Pass any table through after repeated timeouts | A starved host or a full link would then send the main job to pass-through, and keep it there |
| **Pass through only where work may be deferred** | Chosen |

After a timeout the flush asks whether the table has an index other than a B-tree, since such an index brings no new version of the table. If it has one, or runs functions, two timeouts within a minute make its rows
pass through for twice the timeout. That outlasts the flushes under way, so a row without a timeout takes the work. If timeouts return at once the time doubles, up to 32 times the timeout.
Any other table needs two timeouts of at most eight rows with no commit between. Timeouts of one stall count once.

Nodes decide apart, so among sixteen the work may be cancelled some dozens of times first. That is from a model in a test, not from a fleet.

## Plans that a table outgrows

| Option | Verdict |
|---|---|
| Write the statement so that only its key can be an index's condition | It fails for a key `(tenant, id)` beside an index on `tenant`, and for foreign keys and functions |
| Drop plans when rows get slow, or by their age | The first flushes behind a backlog still read all of it for each row |
| Custom plans while a table is small | Small, hot tables would pay for planning at each row |
| **Ask for sizes ahead of the rows** | Chosen |

A backend asks at most every 100 ms for each table that its rows search: their own if they are keyed or guarded, the parents of their foreign keys, and what their functions read. It is one more statement in the flush, and no round trip.
A table is outgrown at eight times the least size seen, until that is a million rows, so at most four times. The statement then gives that flush custom plans, and fails nothing.
The table's statements are closed behind it. Plans of foreign keys and functions go only with `DISCARD PLANS`, which outdates all stamps, so that waits 10 ms for each prepared statement since the last.

The flush's own table is locked, and its file gives its size. For the others `pg_relation_size` would take a lock that a row may not need, so the statistics serve. They lag by some seconds, and need `track_counts`.
A client's own connection keeps those plans too. The search for duplicates chose the right index even before.

Merged reads had the same mistake. After 20,000 rows had come, a lone client's merged reads fell from about 1,200 a second to 400, and stayed there, since that was too quick to count as slow.
A form whose read costs over 200 µs is now parsed anew on each backend once a second, which gave 1,200 again.
