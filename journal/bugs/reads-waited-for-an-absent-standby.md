# Statements that wrote nothing waited for an absent standby

Case: `hang-reads-wait-for-an-absent-standby`. Found by a model testing faults.

**How it showed.** At the default level, `EXPLAIN UPDATE`, `DO` and an `UPDATE` of no rows hung while the synchronous standby was away.

**Cause.** A backend's first doubt, and its first after a reload, always got a barrier, since no earlier load time was known to compare with.

**Fix.** The server says whether the backend has ever read its configuration again. Ahead of a simple Query that may commit a write, the load time is
read if the last reading is over a second old.

**Cost.** At most one more round trip a second on each backend.

**Still open.** Such a statement waits at a level below `on`, within a second of a reload on a busy backend, and, for `CALL`, `DO` or `EXPLAIN` in the
extended protocol, once on each backend after a reload. The proxy cannot then tell it from a write that did not wait.

**Test.** `TestWhatWritesNothingDoesNotWaitForTheStandby` in test/sessions.
