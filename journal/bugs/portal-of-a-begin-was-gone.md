# The portal of a BEGIN was gone

Case: `wrong-portal-of-a-begin-is-gone-after-its-sync`. Found by a model comparing a node with a direct connection.

**How it showed.** A Describe of the unnamed portal got 34000 behind a `BEGIN` that had run in it.

**Cause.** A deferred `BEGIN` ran in a portal of the node's own.

**Fix.** The session notes whether its client would still have the unnamed portal, and then runs the `BEGIN` in that. It costs nothing.

**Test.** The third script of test/sessions/testdata/reparsed.txt.
