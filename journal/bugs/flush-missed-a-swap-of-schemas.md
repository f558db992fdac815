# A flush missed a swap of schemas

Cases: `leak-swapped-schema-runs-an-unproved-function-in-a-flush`, `wrong-default-draws-from-a-namesake-after-a-schema-is-renamed`. Found by a model testing migrations under merged writes.

**How it showed.** A migration renamed a schema and gave another its name. Flushes then ran a function of the new one that nothing had proved, and its setting reached another client's row. A default that reads the time drew from the new schema's sequence, where directly it keeps its own.

**Cause.** A rename changes only the schema's own row, which no check read. A flush spells such a default out by its printed names.

**Fix.** The check reads the name of each watched object's schema. For a default that is spelt out and has a qualified name, it reads the full names of all on which that default or its domain depends.

**Cost.** A few more look-ups in such flushes; not measured.

**Test.** `TestMergedRowsFollowASwapOfSchemas`.
