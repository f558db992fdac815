# The console was shut while the URL's database was absent

Case: `wrong-console-is-shut-while-the-urls-database-is-absent`. Found by a model testing the operator's tools.

**How it showed.** Each login got 3D000, so a paused node could not be resumed.

**Cause.** A fix of ours let that database go, and moved only the node's own logins elsewhere.

**Fix.** A console login is checked in the database that those use.

**Test.** The case.
