# An admin whom an upgrade removed kept the console

Case: `leak-admin-removed-by-an-upgrade-keeps-the-console`. Found by a model testing rights.

**How it showed.** An open console could still pause the whole node.

**Cause.** The older process kept its `admin-users`.

**Fix.** It reloads before the new process admits anyone. If it cannot, or the console's section is gone, the console takes no further command.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
