# A Flush behind its Bind kept a write from merging

**Found by:** a model testing drivers (`tool-no-insert-of-pg8000-merges`).

**How it showed:** No insert of pg8000 merged, although the manual allows a Flush. `SHOW SHAPES` blamed a pipeline.

**Cause:** That driver puts a Flush behind each message, and a request ended at its first.

**Fix:** Outside a transaction, a request goes on past a Flush if its Execute has already arrived. A client that waits for its BindComplete is served as before.

**Test:** That case, which also compares errors, a `SET` and a transaction with a direct connection.
