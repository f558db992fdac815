# A lock timeout confirmed a Parse that fails alone

Case: `wrong-lock-timeout-confirms-a-parse-that-fails-alone`. Found by a model testing [the fix](lock-timeout-starts-again-in-a-replay.md) that caused it.

**How it showed.** Parse, Bind and Execute met a locked table. The client got ParseComplete and then 55P03 with no position, and 42P05 when it sent the same again.

**Cause.** The node gave every extended request the error for its Bind.

**Fix.** A request with a Parse gets it there, and keeps no statement.

**Cost.** None.

**Test.** `TestLockTimeoutAtATableIsTheServers` in test/merging, seen to fail without the fix.
