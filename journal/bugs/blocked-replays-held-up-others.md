# Blocked replays held up their table's others

Case: `hang-batches-with-long-arrays-wait-behind-six-that-need-a-lock`. Found by a model testing merged writes.

**How it showed.** Six batches with long binary arrays waited for one row. A seventh, for free rows, waited as long, with twelve backends free.

**Cause.** No flush took such an array, so nothing showed that the six were blocked, and they filled the share of replays.

**Fix.** A long array now goes in a flush, by a statement of its own, as one with a NULL does. And a replay that has lasted a second no longer counts against that share, while a quarter of the clients' backends stay for plain statements.

**Cost.** Slow replays can take more backends. A larger crowd of those that no flush takes still fills them, as statements that pass through do.

**Test.** The case, with both kinds of array.
