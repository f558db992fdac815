# A cancelled look-up refused a login

Case: `wrong-cancel-of-the-nodes-look-up-refuses-a-login`. Found by a model testing merged writes.

**How it showed.** A watchdog that cancels the server's active statements made valid logins fail with 57P03.

**Cause.** Any error of the node's look-up counted as an outage.

**Fix.** A look-up that was cancelled is repeated, up to 200 times. So is a new backend's first query, whose three tries the case used up once on a busy machine.

**Test.** The case.
