# KILL succeeded for an unknown client

Case: `tool-kill-of-an-unknown-client-succeeds-in-a-new-sections-console`. Found by a model following leads.

**How it showed.** In the console of a section that an upgrade had added, any number would do.

**Cause.** The older process lacked the section, and its empty outcome counted as a success.

**Fix.** That outcome is marked, and left out. A process of an earlier version does not mark it.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
