# A pause ended clients whose password had expired

**Found by:** a model testing the operator's tools.

**How it showed:** after `PAUSE` and `RESUME`, with no restart, a connected client with a short-lived password got FATAL 28P01.

**Cause:** a pause closed every idle backend, also the last one of a login, which the pool otherwise keeps for this very reason.

**Fix:** that one stays, unless the health check finds the server going down. A smart shutdown therefore [still ends](pause-blocks-smart-shutdown.md).

**Tests:** `TestPauseEndsNoClientWhosePasswordHasExpired`, and `TestPauseLetsTheDatabaseShutDownSmartly` for the other side.
