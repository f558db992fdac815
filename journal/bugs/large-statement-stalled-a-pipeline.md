# A large prepared statement stalled a pipeline

**Found by:** a model testing prepared statements and sequences (`hang-pipeline-with-a-large-prepared-statement`).

**How it showed:** A short pipeline that read a large result and then ran a large statement hung, and ended in 08007.

**Cause:** The statement's text was written to a server that was itself blocked writing the result. Only the client's own messages counted
towards the bound on what is sent ahead.

**Fix:** A text that is parsed again counts too, so the earlier replies are read first.

**Test:** `TestLargeStatementIsParsedAgainBehindALargeResult`.
