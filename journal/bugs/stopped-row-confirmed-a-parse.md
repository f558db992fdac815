# A stopped row confirmed a Parse that fails alone

Case: `wrong-statement-timeout-confirms-a-parse-that-fails-alone`. Found by a model testing [the same fix for `lock_timeout`](lock-timeout-confirmed-a-parse.md).

**How it showed.** Parse, Bind and Execute met a locked table until `statement_timeout`. The client got ParseComplete, BindComplete and 57014, and 42P05 when it sent the same again.

**Cause.** A row that stopped waiting always got its error for the Execute. A server waits for the table in the request's first message.

**Fix.** A row remembers whether its latest wait was for its table: in a flush, alone, or in its form's study. A timeout or a cancel then fails its Parse, or else its Bind.

**Cost.** A wait for the table's sequence [fails the Parse too](still-open.md). A row that is stopped before its first poll has given up, mostly 25 ms, still gets the error for its Execute.

**Test.** `TestCancelOfAWaitForATableFailsTheFirstMessage` in test/merging, whose three parts were seen to fail without the fix.
