# A login at a standby ended all its clients

Case: `wrong-login-in-progress-on-a-standby-ends-all-its-clients`. Found by two models testing the fixes, one of them with the fault campaign.

**How it showed.** On 18 and 19, once process IDs had wrapped, idle readers got 57P01.

**Cause.** The fix for a standby's crash knew the replaying process as the lowest ID with a transaction and no role. A login under way fits that too.

**Fix.** It is the last such in the server's list, where auxiliary processes follow all backends.

**Test.** The case.
