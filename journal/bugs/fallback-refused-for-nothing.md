# A node ended for a setting that no process had

Case: `crash-node-ends-with-its-newest-process-for-a-setting-that-none-has`. Found by a model testing upgrades.

**How it showed.** The older process would not take over, after an edit that had been undone.

**Cause.** It compared its settings with the file, once and for all. An earlier fix had caused it.

**Fix.** It compares them with the newest process's, at each reload.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
