# A revoked intermediate authority passed if the root file had it

Case: `leak-revoked-intermediate-authority-is-accepted-if-the-root-file-has-it`. Found by a model testing the operator's tools.

**How it showed.** The node logged in to a server that libpq refuses.

**Cause.** Go ends a chain at any certificate of the file, so the root's list was never read.

**Fix.** The chain is followed to its root. With a revocation list and no root, the node refuses, as libpq does. With no list it still trusts such a file, as 0.3.0 did.

**Test.** The case.
