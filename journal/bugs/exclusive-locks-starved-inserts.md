# Exclusive locks that followed each other starved inserts

Case: `hang-exclusive-locks-in-turn-starve-inserts`. Found by a model testing release 0.1.0.

**How it showed.** While three sessions took a table's lock in turn, a direct insert waited under a second, and a merged one until `park-timeout`.

**Cause.** Flushes and studies poll a locked table for 25 ms at a time, and each poll starts at the back of the server's queue.

**Fix.** Once rows have waited for 300 ms, their queue takes a ticket: a transaction without rows that waits for the lock on one of the waiting room's backends.
If a poll still fails when the ticket has the lock, the rows that came before the ticket are flushed in its transaction. A study waits likewise, and keeps the lock while it reads.

**Cost.** A backend for each locked table, as far as the waiting room can spare one; other tables only poll. A ticket that is not needed keeps an insert's lock for
150 ms. A ticket's flush has a statement for each row, and each bad row in it costs the others one more wait.

**Test.** `TestRowsGetPastExclusiveLocksThatFollowEachOther` in test/merging.

**Tried.** We ruled out two simpler ways on paper. A flush that waits with its rows cannot give one back to a client that cancels. A ticket that takes
all parked rows would give the later ones a time from before they were sent.
