# `PAUSE` waited for a stranger's transaction on a full server

Case: `hang-pause-on-a-full-server-waits-for-a-strangers-transaction`. Found by a model testing the fixes of pauses.

**How it showed.** It did not return, though no process had been killed.

**Cause.** [A fix of ours](killed-nodes-commit-outlasted-a-pause.md). A hidden session with a transaction ID counted as a commit until one of the node's own had ended, and that got no backend.

**Fix.** On a full server such a session counts only if a standby is named, as before. That alone did not help: in a pause each check wanted a new login, so none ran. It now falls back on the open backend.

**Test.** The case.

So an unprivileged node on a full server does not see a dead process's commit that waits for the disk.
