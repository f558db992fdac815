# Spaced inserts stalled the node

Cases: `hang-spaced-inserts-fall-to-300-a-second-and-stall-all-reads`, `hang-hourly-counters-fall-to-300-a-second-and-stall-all-reads`, `wrong-more-keys-beside-a-time-no-longer-merge`. Found by a model testing the mended bugs a second time.

**How it shows.** Inserts under a key with a rounded time fell to about 300 a second, and reads of other tables took a second. Some keys with an exact time stopped merging too, as did an upsert beside an index on `lower()`. No release had this.

**Cause.** An attempt at [rounded times in keys](rows-keyed-by-a-rounded-time-were-dropped.md) made each such insert sleep, with its backend, for most of its distance from the one before. Rows did not come to it in order, so the sleeps added up to more than the time that had passed.

**Fix.** The spacing is deleted, and such inserts merge again. An upsert that lists its conflict columns ignores indexes with an expression, which the server never selects for it.

**Cost.** The first bug needed another fix.

**Test.** `TestRowsKeyedByATimeMergeAndAreStored`, `TestUpsertOfARoundedTimeMergesBesideAComputedKey` and the third case. The others measure speed, so they are not kept.
