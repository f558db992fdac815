# Long search paths stayed in memory after their client had left

Cases: `hang-large-setting-values-stay-in-memory`, `hang-large-search-paths-stay-in-memory`. Found by a model testing settings, and again by one that checked why cases pass.

**How it showed.** A new path of 500 KB before each of 1,200 inserts left the node with 1,330 MB.

**Cause.** Each cached form of an insert holds its client's built-in settings, and that cache is bounded by count.

**Fix.** A client whose built-in settings take more than 4 KiB is not offered to the merge engine.

**Cost.** Its inserts pass through.

**Test.** `TestInsertsUnderBulkySettingsPassThrough` in test/sessions.
