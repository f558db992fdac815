# An open console outlasted a reject rule

Case: `leak-console-outlasts-a-reject-rule`. Found by a model testing the fixes of logins.

**How it showed.** It paused the node after a reload of the host rules had shut it out.

**Cause.** Its recheck asked only the database.

**Fix.** It matches the present rules too.

**Test.** The case.
