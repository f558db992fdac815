# The URL's database could not be copied or dropped in a pause

Cases: `wrong-urls-database-cannot-be-a-template`, `wrong-paused-node-keeps-its-database-from-a-restore`, `wrong-busy-node-keeps-its-database-from-being-dropped`. Found by a model testing the operator's tools.

**How it showed.** The manual's recipe gave 55006. So did the drop of a restore, which then doubled its rows; a fix of ours caused that.

**Cause.** The node noticed only the lock of a drop or a renaming. And in a pause each check begins with a new login, which waits behind either lock. So does a check outside a pause that finds the node's own backends busy.

**Fix.** In a pause the node also looks for a copy's lock, and does so on an open backend whenever a check is late.

**Tried.** Looking every 2 s beside the survey failed 2 runs of 6, probably since that can come to wait for a login too.

**Test.** The cases. The first then renames the database as well.
