# Odd units took all backends

Case: `hang-odd-units-behind-one-locked-table-stop-all-other-statements`. Found by a model testing the changes to merging.

**How it showed.** Units with the parameter `'now'` waited for a locked table on every backend, and so stopped other tables' statements. No release had this.

**Cause.** A second fix for [blocked replays](blocked-replays-held-up-others.md) passed such units through, where a table has no limit.

**Fix.** That was undone. **Cost.** None. **Test.** The case.

A second limit on flushes under `remote_apply` was undone with it. It counted those that only waited for a backend: `hang-role-at-its-limit-stops-all-other-roles-remote-apply-inserts`.
