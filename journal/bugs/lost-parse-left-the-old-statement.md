# A lost Parse left the old unnamed statement in place

Cases: `wrong-lost-parse-of-a-copy-leaves-the-old-unnamed-statement` and `crash-lost-copy-behind-an-unnamed-set-ends-the-session`. Found by a model that checked its record of clients' requests under faults.

**How it showed.** The unnamed Parse of a `COPY` got 08001. A Bind behind its Sync then ran the client's earlier insert again, where it should get 26000. If that earlier statement was a `SET`, the session ended.

**Cause.** The backend was lost at the proxy's own question ahead of the Parse. Only a Parse that had been forwarded dropped the old statement.

**Fix.** That loss drops it too, as a refused Parse does. It costs nothing.

**Test.** `TestLossAheadOfAnUnnamedParseDropsTheOldStatement` in test/sessions, which failed without the fix.

**Open.** `wrong-lost-parse-of-an-execute-leaves-the-old-unnamed-statement`, found by a model testing the fix: `forwardParse` also returns early if `leadUpToParse` loses the backend.
The same fix should do there, and has not been tried. Nor have the other early returns of `forwardLeased`.
