# A library did not follow a client that had set one of its settings

Case: `wrong-library-does-not-follow-a-client-that-has-set-one-of-its-settings`. Found by a model testing drivers.

**How it showed.** After `SET pg_trgm.similarity_threshold`, the next backend lacked the library, and took a value out of range.

**Cause.** Loading drops an unknown setting with the library's prefix, so [the earlier fix](library-did-not-follow-its-client.md) loaded nothing for a client with any.

**Fix.** The names that those libraries define do not count.

**Cost.** None.

**Test.** The case.
