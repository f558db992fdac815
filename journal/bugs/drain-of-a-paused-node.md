# A paused node could not drain

**Found by:** a model testing the operator's tools (`hang-drain-of-paused-node`), and the fault campaign.

**How it showed:** After SIGTERM, held statements waited for 30 s and the node exited with 1.

**Cause:** The drain waited for sessions that the pause held, and had closed the listener through which `RESUME` could have come.

**Fix:** Once the listener has closed, the pool refuses whatever a pause holds with 57P01. None of it has been sent.

**Test:** `TestDrainRefusesWhatAPauseHolds`, with a merged, a passed and a pinned client.
