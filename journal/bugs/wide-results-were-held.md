# Wide results of merged rows were held in memory

Case: `hang-merged-returning-is-held-in-memory`. Found by a model testing clients and broken links.

**How it showed.** Sixteen small upserts that each returned a stored 30 MB made the node grow by about 1 GB.

**Cause.** A flush keeps its results until it has committed, and a batch was bounded only by the size of its parameters.

**Fix.** An item of `RETURNING` that has no fixed size, and is not just what the client sent, fails its statement if it is over 64 KB. That row passes through. The node then grows by 5 MB.

**Cost.** The server computes such an item twice, and prints it once more unless it is a string. Not measured. A wide row that has first waited for a lock, or was
wrongly suspected, runs as its client's own text and is still held whole.

**Test.** `TestWideResultsPassThrough` in test/merging.

**Tried.** On paper, a subquery would compute the item once, but the server runs one that names no column once for all rows.
