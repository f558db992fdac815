# A node that asked for a pause refused a console with a password

Case: `wrong-node-that-asks-for-a-pause-refuses-a-console-with-a-password`. Found by a model testing the operator's tools.

**How it showed.** The login got 57P03, and only a restart helped.

**Cause.** The earlier fix was tested under trust alone. After a password the node reads the role's stamp, and that went to the pool, which had no primary.

**Fix.** Such a login has an empty stamp, and the new server judges it.

**Test.** The case.
