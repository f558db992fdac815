# `ENABLE MERGING` undid the setting `no-merge`

**Found by:** a model testing the operator's tools (`tool-enable-merging-clears-no-merge`).

**How it showed:** `DISABLE MERGING` and then `ENABLE MERGING` also switched on the tables in `no-merge`, and `RELOAD` did not mend it. 456 rows of such a table shared a transaction.

**Cause:** The setting and the console edited one list. So a reload that removed a name also undid the console's switch of that name.

**Fix:** The console keeps a list of its own, and the engine is given the union of the two. `ENABLE MERGING` of a table that only the setting names is refused, with what to do.

**Test:** `TestMergingCanBeSwitched` in test/operation has each list try to undo the other.
