# A node that had just been paused was not counted

**Found by:** a model that repeated `TestPausedNodesKeepTheirShares` with its processes stopped for up to 33 ms. It failed once in 12 runs.

**How it showed:** No backend bore the node's name until its next health check, half a second later at most. A census by another node in that time would miss its share.

**Cause:** A pause kept only the newest of the node's own backends. If a look-up had just opened that one, as for the operator's login, it had no name yet.

**Fix:** A backend with the name makes way only for a newer one that has it too.

**Cost:** A paused node may keep a second backend of its own until that check.

**Test:** `TestPauseKeepsTheBackendByWhichOthersCountTheNode` in internal/upstream/pool, which failed 4 runs of 5 without the fix.
