# A merged read kept what an IMMUTABLE function first gave

Case: `wrong-merged-read-keeps-what-an-immutable-function-first-gave`. Found by a model following a lead on merged reads.

**How it showed.** A function that is wrongly marked so, and casts a computed `'now'`, gave the same time to each read.

**Cause.** The server computes such a call when it plans, and merged reads shared the plan. The proof sees only the usual ways in which such a function may vary.

**Fix.** A read that reaches an `IMMUTABLE` function in SQL or PL/pgSQL is planned by itself. It still merges. A call inside another function is kept in that one's plan, as in a direct session, but that plan serves all of a backend's convoys.

**Test.** The case, in test/known/fixed.
