# An index on the whole row ended the node

Case: `crash-whole-row-index-with-dropped-column`. Found by a model testing merged statements.

**How it showed.** One insert into a table with a unique index on `(t.*)` ended the node, if the table had ever lost a column.

**Cause.** The key's columns included the dropped one. The planner found no such column and followed a nil pointer, in a goroutine that contained no
panic.

**Fix.** The catalog query leaves dropped columns out of a key, and a panic in a study refuses only that form.

**Cost.** None. Such a table merges.

**Test.** `whole_rows.txt` in test/merging, whose first case ends 0.1.0; `TestPanicInAStudyRefusesOnlyThatForm` in internal/merge.
