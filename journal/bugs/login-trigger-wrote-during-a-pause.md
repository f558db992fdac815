# A login trigger wrote during a pause

Case: `wrong-login-trigger-commits-after-pause`. Found by a model that tested a neighbouring fix.

**How it showed.** After `PAUSE` had returned, a client's login was held, but its audit row was committed.

**Cause.** The trigger fired for the trial login, which a pause did not hold.

**Fix.** A pause waits for logins to a database that has such a trigger, and then opens no backend there.

**Cost.** A client that logs in there meanwhile gets 57P03 after twice `connect-timeout`.

**The upstream URL's own database.** There the health check logged in twice a second, to notice a smart shutdown. It now first tries a login with an unknown parameter,
which a server that is shutting down refuses differently, and which fails before any trigger. `event_triggers=off` would need a superuser. A console login still fires the trigger, since
serving it from memory would take an old password while the database is up. Nor is a replication login held, since subscribers must catch up.

**Test.** `TestNoLoginTriggerFiresDuringAPause` in test/access, which failed without the fix, and `TestPausedNodeNoticesASmartShutdownWithoutFiringALoginTrigger`.
