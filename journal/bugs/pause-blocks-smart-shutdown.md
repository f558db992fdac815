# A paused node kept the server from a smart shutdown

**Found by:** a model testing the operator's tools (`tool-pause-blocks-smart-shutdown`).

**How it showed:** After `PAUSE`, PostgreSQL did not stop on SIGTERM.

**Cause:** A pause closed only the backends that serve clients. The node's own was used twice a second by the health check, so it never counted as idle.

**Fix:** While paused, each health check logs in anew, which a server that is shutting down refuses. The pool then closes every idle backend.

**What failed:** at first a pause closed the node's own backend at once. Nodes count each other by that one, so a model testing the change found that three paused
nodes each took the whole server as their budget. `TestPausedNodesKeepTheirShares` shows that.

**Cost:** A paused node logs in anew for each health check, twice a second.

**Test:** `TestPauseLetsTheDatabaseShutDownSmartly`.
