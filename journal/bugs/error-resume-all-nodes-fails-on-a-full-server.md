# `RESUME ALL NODES` failed on a full server

Case: `error-resume-all-nodes-fails-on-a-full-server`. Found by a model testing the operator's tools.

**How it showed.** It gave 57P03, and all nodes stayed paused.

**Cause.** An order needed a new connection.

**Fix.** After 53300 it shares the node's own backends.

**Test.** The case.
