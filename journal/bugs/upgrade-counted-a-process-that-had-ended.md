# An upgrade counted a process that had ended

Case: `tool-upgrade-is-refused-if-an-older-process-ends-meanwhile`. Found by a model testing upgrades.

**How it showed.** On an idle node, `UPGRADE` was refused after 15 s for want of backends.

**Cause.** A process that ends leaves the list only once no upgrade is under way, and its last claim counted until then.

**Fix.** It gives up its claim at once, and one that was still on its way is ignored. Without the second part the case failed once in six runs.

**Cost.** None.

**Test.** The case, in test/known/fixed.
