# A drain cut a login under way

Case: `wrong-drain-cuts-a-login-so-libpq-does-not-try-its-next-host`. Found by a model testing drivers.

**How it showed.** A client with two nodes listed failed to connect in a rolling restart.

**Cause.** A drain waited only for sessions, so the login's 57P03 lost a race with the close.

**Fix.** It waits for logins too.

**Cost.** A connection that sends nothing prolongs a drain to 5 s. One that the kernel has queued at the moment of the close is still reset, by reading.

**Test.** The case, in test/known/fixed.
