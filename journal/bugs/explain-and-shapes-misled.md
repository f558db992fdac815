# explain and SHOW SHAPES misled

Case: `tool-explain-and-show-shapes-mislead`. Found by a model in an earlier test of 0.1.0.

**How it showed.** `WITH .. INSERT` was neither counted nor listed. `explain` took a leading comment for a flag, and called an upsert merged that was
not. `SHOW SHAPES` lost its counts after DDL or a burst of other forms, and blamed rarity for a form that could never merge.

**Cause.** An insert was known by its first word, the counts lived in the cache of plans, and a form was called rare without a study.

**Fix.** The counts are kept apart from the plans, and those with the fewest rows are forgotten first. `WITH .. INSERT` has a cause of its own,
`explain` takes a leading comment, and upserts with values of their own now merge.

**Cost.** None.

**Test.** `TestExplain` and `TestShowShapesKeepsCountingAcrossDDL` in test/operation; `TestWithBeforeInsertIsCountedAndListed`,
`TestShapesKeepsABusyTableThroughABurstOfForms` and `TestShapesNamesTheTrueCauseAmongManyForms` in test/merging.
