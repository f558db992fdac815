# A limit that was lowered below the pins stopped all other clients

Case: `hang-limit-lowered-below-the-pins-stops-other-clients`. Found by a model checking the manual against the code.

**How it showed.** A reload lowered `max-backends` from 24 to 8 while 12 clients were pinned. Every other statement and insert was refused until enough pins had ended.

**Cause.** The pins count against the new limit, and a reload ends no client.

**Fix.** Such a reload fails and names the least value that would do, also for `max-role-backends` and `max-database-backends`. A pin that is taken in the instant between that check and the reload is not seen.

**Judged on paper.** Keeping a few places beside the pins, as an automatic budget does, would open backends beyond a limit that is promised never to be exceeded.

**Cost.** As with any wrong setting, no reload succeeds until the file is corrected or the pins have ended. The case's own `RELOAD` now gets that error, and its other client is served.

**Test.** `TestReloadThatLeavesNoRoomBesideThePinsFails` in test/access, which failed without the fix.
