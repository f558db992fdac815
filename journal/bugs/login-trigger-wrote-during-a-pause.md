# A login trigger wrote during a pause

Case: `wrong-login-trigger-commits-after-pause`. Found by a model that tested a neighbouring fix.

**How it showed.** After `PAUSE` had returned, a client's login was held, but its audit row was committed.

**Cause.** The trigger fired for the trial login, which a pause did not hold.

**Fix.** A pause waits for logins to a database that has such a trigger, and then opens no backend there.

**Cost.** A client that logs in there meanwhile gets 57P03 after twice `connect-timeout`.

**Open.** The case now shows the upstream URL's own database. The console needs logins there, and so does the check that notices a smart shutdown. Nor is a replication login held, since subscribers must catch up.

**Test.** `TestNoLoginTriggerFiresDuringAPause` in test/access, which failed without the fix.
