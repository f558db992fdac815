# Roles that connected behind a blocked crowd shut out another

Case: `hang-roles-that-connect-behind-a-blocked-crowd-shut-out-another`. Found by a model testing the pool.

**How it showed.** The third role got 53300.

**Cause.** The second had the one place that is kept for another role of the database.

**Fix.** The third is [set apart](../set-apart.md), and gets one of the flushes' places.

**Test.** The case, and `TestModelCrowdShutsOutNoOtherWork`.
