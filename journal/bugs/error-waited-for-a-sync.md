# A bad row's error waited for its Sync

Case: `hang-bad-row-without-sync-gets-no-error`. Found by a model in an earlier test of 0.1.0.

**How it showed.** A client sent Parse, Bind and Execute of a bad row, and waited for ever. The server sends the error at once.

**Cause.** The session ran nothing until it had seen the end of the request, to learn whether it could merge.

**Fix.** After a pause of 100 ms, what has come passes through.

**Cost.** An insert whose Sync comes later than that does not merge.

**Test.** `TestBadRowGetsItsErrorBeforeItsSync` in test/sessions.
