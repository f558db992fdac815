# A COPY that failed at once got no ReadyForQuery

**Found by** a model testing 91fca2a, as a lead with no case.

**Cause.** The proxy dropped a Sync that followed the Execute of a `COPY FROM`, as the server does while it reads the data. A server that
fails before it reads anything answers that Sync, and a client may wait for that.

**Fix.** If the data has not ended and the error [cannot have come from it](copy-error-was-read-in-english.md), the Sync is passed on. It costs nothing.

**Test.** `TestCopyThatFailsAtOnceAnswersItsFirstSync` in `test/sessions`.
