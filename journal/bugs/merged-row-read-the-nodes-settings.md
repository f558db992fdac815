# A merged row could read the node's own settings

Case: `leak-merged-row-reads-the-nodes-own-settings`. Found by a model that followed a tester's lead.

**How it showed.** A value or a default with `current_setting('pgcarpool.drawn', true)` stored and returned the IDs of the batch's other rows. Other such settings hold their values.

**Cause.** Three places decided which settings a merged row may read. Only the one for functions left the node's out.

**Fix.** One rule, `sqltext.IsClientsSetting`. Such a statement passes through. There the node's names may read as `''` in place of NULL, but hold nothing of another client's.

**Cost.** None.

**Test.** The case.
