# A session could not copy its own database

Case: `tool-create-database-fails-from-a-session-in-its-template`. Found by a model testing the operator's tools.

**How it showed.** `createdb --maintenance-db=template1` failed after 5 s with 55006.

**Cause.** The server does not count the session that asks, but the node kept further backends for that client, for its login's checks and its merged rows.

**Fix.** While a login's only client runs `CREATE DATABASE`, its idle backends are closed.

**Cost.** That client's next merged row opens a backend.

**What remains,** by reading. A client that listens, or whose password may have lapsed, keeps a second backend. The URL's database still [needs a pause](urls-database-could-not-be-copied.md).

**Test.** The case, in test/known/fixed.
