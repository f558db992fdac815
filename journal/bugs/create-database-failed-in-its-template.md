# `CREATE DATABASE` failed from a session in its template

Case: `tool-create-database-fails-from-a-session-in-its-template`. Found by a model testing the operator's tools.

**How it showed.** `createdb --maintenance-db=template1` got 55006 after 5 s. Directly the server does not count the session that asks.

**Cause.** The node kept other backends there for that client: one for look-ups, or for flushes.

**Fix.** Ahead of that command, if its client is the database's only one on the node, the idle backends there are closed.

**Cost.** A few logins afterwards. The node's own backends stay, so the URL's database can still be copied only in a pause.

**Test.** The case.
