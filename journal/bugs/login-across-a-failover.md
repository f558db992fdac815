# A login during a failover was told that its role was gone

Case: `wrong-login-across-a-failover-is-told-that-its-role-is-gone`. Found by a model testing the cluster under faults.

**How it showed.** It got 28000, on which pools give up.

**Cause.** Its look-up met the error that is meant for sessions from before a loss.

**Fix.** It gets 57P03.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
