# An idle look-up backend kept a place of a connection limit

Case: `wrong-idle-backend-keeps-a-place-of-the-connection-limit`. Found by a model testing sessions' state.

**How it showed.** Under `CONNECTION LIMIT 3`, a third transaction got 53300 while one place held the idle look-up backend of a client with other startup options.

**Cause.** A refused request waited for its login's leased backends before it looked for one that could make way.

**Fix.** It does not wait while the login has an idle look-up backend.

**Cost.** That client's first statement may need a login.

**Test.** `TestIdleLookUpBackendMakesWayUnderAConnectionLimit` in test/access.
