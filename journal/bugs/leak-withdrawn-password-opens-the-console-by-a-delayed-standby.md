# A delayed standby opened the console to a withdrawn password

Case: `leak-withdrawn-password-opens-the-console-by-a-delayed-standby`. Found by a model testing the operator's tools.

**How it showed.** With the primary down, the old password of the node's role sent `PAUSE`, and the present one was refused.

**Cause.** Any standby that had accepted the node's login judged that role, but the node keeps a password for each host and had gone on giving that one the old.

**Fix.** A host that may be stale judges a password only if it accepts the one that the settings give now. Otherwise the settings judge. If they have none, such a standby admits only clients that need none. See [one source](../credentials.md).

**Test.** The case.
