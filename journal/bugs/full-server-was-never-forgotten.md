# A node went on refusing logins after a full server had room again

A lead of a model that tested the pool, reproduced by another.

**How it showed.** The server reached `max_connections`, and a trial login lost the place that it had freed. Then a few direct clients left. Logins through the node got 53300 for the
minute that the test waited, though the server had places.

**Cause.** After such a loss the node [closes no backend for another](full-server-took-all-backends.md) until a plain dial succeeds. But the free places were within those that it leaves
for direct logins, so its share was what it held, and it made no plain dial.

**Fix.** Such a node also forgets the refusal when a census shows a free place.

**Cost.** If direct clients take both that place and the one that the next trial frees, the node loses one more backend.

**Test.** `TestLoginsWorkOnceAFullServerHasAFewPlaces` in test/access, which failed without the fix.
