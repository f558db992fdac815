# A row had one clock for all its waits

Cases: `wrong-short-lock-costs-rows-their-excuse` and `wrong-lock-timeout-adds-up-separate-waits`. Found by a model testing recent fixes to locks, which also suspected the third form below.

**How it showed.** After a short lock on their table, free rows got 57014 behind other clients' blocked ones. Two waits of 1.4 s gave 55P03 from a `lock_timeout` of 2 s.
And a row that had lost a moment to a blocked row was [excused for only 500 ms](blocked-rows-excused-each-other.md) of what it then lost to a slow one.

**Cause.** A row noted when it had first waited, and that it had met a blocked row. Neither note ever ended.

**Fix.** The wait for the table has its own clock, which a flush that gets past that lock stops. `lock_timeout` starts again when the server's context names another lock.
Time that is lost to locks is counted apart from other lost time.

**Cost.** An upsert that waits behind other waiters sees two contexts, so its `lock_timeout` can come twice as late. The server times those two locks by themselves too.

**Test.** `TestWaitForItsTableLeavesARowItsExcuse`, `TestLockTimeoutCountsEachLockByItself` and `TestBlockedRowDoesNotLimitTheExcuseForASlowOne` in internal/merge, under a fake clock. All were seen to fail without the fix.

**Tried on paper.** A new time for any change of context. A wait for a unique key names the row's own tuple, which differs in each turn, so the timeout would never come.

**Left.** Waits for two parent tables have no context to tell them apart, and still add up. The second case now shows that.
