# A new default got unrelated reads refused

Case: `error-unrelated-new-default-gets-unproved-reads-refused`. Found by a model testing changes to the pool.

**How it showed.** After any default for a custom setting, connected clients got 55000 for each read that reached unproved code, or that computed a setting's name.

**Cause.** The [fix for reads of that setting](wrong-read-gets-an-empty-text-for-a-setting-that-the-role-has-gained.md) took each of those for one.

**Fix.** A computed name counts only if its known beginning fits. Unproved code counts only in a write, as it did before. To refuse all dynamic SQL after an ordinary command is worse than `wrong-unproved-read-gets-an-empty-text-for-a-setting-that-the-role-has-gained`, which is open for that.

**Test.** The case, and `TestGainedSettingIsNeverReadAsEmpty`.
