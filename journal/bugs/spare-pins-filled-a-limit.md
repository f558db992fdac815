# Spare pins took all of a role's backends

Found by a model that followed a lead from the [fix for plain dynamic SQL](plain-dynamic-sql-ended-sessions.md).

**How it showed.** A role had `CONNECTION LIMIT 3`. Three idle clients had called a function that builds `q := 'SELECT'; q := q || ..`, and every statement of the role's other clients got 53300.
So it was under a database's limit, `max-role-backends` and `max-database-backends`.

**Cause.** Such a function [takes a spare pin](command-from-a-table-lost-its-setting.md). The quarter that may be spent so was counted only against the node's budget.

**Fix.** It is also counted against each of those limits, less one backend. The server's two are read when a spare pin is about to be taken. A prepared statement with a clock word is held to the proxy's two only,
since no query fits in where it takes its pin.

**Cost.** One more query for such a transaction while the node's pins are few. Under a limit there are fewer spare pins, and none under one of 1 or 2, so
`loss-setting-from-a-table-is-lost-when-pins-are-scarce` begins sooner there.

**Still open.** `hang-spare-pin-keeps-a-lock-out`. A spare pin is never given up, since its client may have a setting that nobody can read. So it may be the one that a lock needs later. Taking none would lose
those settings for every caller. Each node also takes its quarter of a `CONNECTION LIMIT` by itself, and none knows a limit that the role may not read. Reasoned, not tried.

**Test.** `TestSparePinsLeaveRoomUnderALimit` in test/sessions, which failed without the fix.
