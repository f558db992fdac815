# A signal by SQL came after the next statement, or never

**Found by:** a model testing drivers and sessions (`hang-pipeline-that-terminates-a-locks-holder-waits-for-that-lock`, `wrong-asyncpg-fetchval-of-a-cancel-or-terminate-is-true-and-signals-nobody`, `wrong-client-that-terminates-itself-by-its-pid-still-commits`).

**How it showed:** asyncpg's `fetchval` got true, and the target lived on. A pipeline that ended a lock's holder and then took the lock hung. A client that terminated itself still committed.

**Cause:** The node signalled at the stand-in's CommandComplete. An Execute with a limit of one row ends without one, and the server keeps it back until the Sync.

**Fix:** The node signals at the row, and waits for that before it sends the next message. A client that names itself has the server signal its own backend.

**Cost:** One more round trip for such a call in a pipeline.

**Test:** The cases, and `TestSignalTakesEffectWhereItStands`, which tries each with both IDs and directly.
