# The console took an old password while the database was up

Case: `leak-console-takes-old-password-while-database-is-up`. Found by a model testing logins, rights and limits.

**How it showed.** The password of the proxy's own role was changed and its sessions were terminated. The old one still paused the node.

**Cause.** The remembered console login was used whenever the node was unready, as it is when its own login is refused.

**Fix.** The memory alone decides only while no primary answers. Otherwise the remembered secret is tried on the database, and is forgotten if
that refuses it. So other operators still get in while the proxy's own login is broken.

**Cost.** None.

**Test.** `TestConsoleTakesNoOldPasswordWhileTheDatabaseIsUp` in test/access.
