# A console login kept a place that another node needed

Case: `wrong-idle-backend-of-a-peer-refuses-console-login`. Found by a model that tested a neighbouring fix.

**How it showed.** Two nodes shared a role with `CONNECTION LIMIT 3`. Just after a console login on one, the other refused one with 53300.

**Cause.** A node keeps the backend of a trial login for a few seconds, and gives it up only for its own clients.

**Fix.** A trial of the proxy's own login is closed at once, unless that role is a superuser or has clients there.

**Cost.** One more login for the first ordinary client of that role and database.

**Test.** `TestConsoleLoginLeavesNoBackendUnderTheLimitThatNodesShare` in test/access, which failed without the fix.
