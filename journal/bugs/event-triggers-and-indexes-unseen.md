# What an event trigger or an index's function had left was lost

Case: `wrong-state-left-by-event-trigger-or-index-is-lost`. Found by a model testing random sessions.

**How it showed.** After `COMMENT`, or an insert that ran a function wrongly marked `IMMUTABLE`, a setting was gone and `lastval()` was old.

**Cause.** The hint followed event triggers only for commands that change a definition, and followed no index. It took a generated column for a default.

**Fix.** It follows event triggers for `COMMENT`, `SECURITY LABEL`, `REFRESH` and `REINDEX` too, and indexes and generated columns for every write.

**Cost.** One more catalog to read for each table that is looked up.

**Test.** "an event trigger draws .." and "a function in an index .." in test/sessions/testdata/unmovable.txt.
