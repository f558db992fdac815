# The console refused a login just after the database stopped

Case: `wrong-console-refused-just-after-database-stops`. Found by a model testing logins, rights and limits.

**How it showed.** An operator stopped the database, and the next console login got 57P03.

**Cause.** The remembered login was used only once the health check had failed.

**Fix.** It is also used when the login's own look-up fails. [The database still decides](console-took-an-old-password.md) if it can be reached.

**Cost.** None.

**Test.** `TestConsoleLoginWorksAsSoonAsTheDatabaseHasStopped` in test/access.
