# `advise` judged nothing for a login with a default role

Case: `tool-advise-judges-nothing-for-a-login-with-a-default-role`. Found by a model testing the operator's tools.

**How it showed.** All statements were called another role's.

**Cause.** They are booked under that role, and were read and compared as the URL's user.

**Fix.** A login that sees only its own statements reads them in its default role, and that role's count as its own.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
