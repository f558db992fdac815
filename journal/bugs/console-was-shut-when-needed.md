# A node that asked for PAUSE refused the console

Case: `tool-node-that-asks-for-a-pause-refuses-the-console`. Found by a model testing the operator's tools.

**How it showed.** The login got 57P03.

**Cause.** It is checked against the primary, and there was none.

**Fix.** In that state the upstream URL's user, and no other, is checked against the server that the pause would allow. The node's own password would not do, as it
may have none.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
