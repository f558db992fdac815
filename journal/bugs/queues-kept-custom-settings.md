# Queues kept large custom settings in memory

No case. We found it while looking for siblings of [bulky built-in settings](bulky-settings-stayed-in-memory.md).

**How it showed.** A client gave a custom setting that a column's default reads a new value of 500 KB before each insert, and the node kept them after it had left.

**Cause.** Such rows queue by their custom settings, and queues are bounded in number, not in bytes.

**Fix.** An insert that may read custom settings passes through if they take more than 8 KiB.

**Cost.** Such inserts do not merge.

**Test.** `TestLargeCustomSettingsThatATableReadsAreNotKept` in test/merging.
