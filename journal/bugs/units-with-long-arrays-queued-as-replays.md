# Units with long arrays queued as replays

Case: `hang-batches-with-long-arrays-wait-behind-six-that-need-a-lock`. Found by a model testing merged writes.

**How it showed.** Six batches with arrays of 100 floats waited for a lock, and another for free rows timed out behind them.

**Cause.** A unit with a value that no flush can carry was replayed, and a table's replays have few backends.

**Fix.** It passes through.

**Cost.** Such units can take as many backends as any other statement.

**Test.** The case.
