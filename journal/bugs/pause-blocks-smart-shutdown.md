# A paused node kept the server from a smart shutdown

**Found by:** a model testing the operator's tools (`tool-pause-blocks-smart-shutdown`).

**How it showed:** After `PAUSE`, PostgreSQL did not stop on SIGTERM.

**Cause:** A pause closed only the backends that serve clients. The node's own was used twice a second by the health check, so it never counted as idle.

**Fix:** While paused, the pool closes every idle backend at each sweep.

**Cost:** A paused node logs in anew for each health check, twice a second.

**Test:** `TestPauseLetsTheDatabaseShutDownSmartly`.
