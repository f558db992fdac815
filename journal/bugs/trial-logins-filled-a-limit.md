# Trial logins filled a role's CONNECTION LIMIT

Case: `wrong-trial-logins-fill-a-roles-limit`. Found by a model that followed a tester's lead.

**How it showed.** Without a password look-up, a few logins on one node shut the role out of the other, and of the server, though it had no client. A connected client's statement could get 53300 too.

**Cause.** Each login's backend stayed idle for three seconds. And a node that had closed a backend to open another, and lost the place to its peer, refused whoever waited.

**Fix.** Under such a limit a trial's backend is closed at once, if a like one is idle. A statement whose place was lost waits for the next attempt, up to `backend-wait`.

**Measured.** Two nodes, a limit of six, and 150 logins a run. With six clients at once, 19 were refused in one of two runs before, and none in two after. With twelve at once, some still are, as directly.

**Test.** The case, and `TestOnlyALoginIsRefusedOnceTheNodeHasLostItsPlaceUnderALimit`.
