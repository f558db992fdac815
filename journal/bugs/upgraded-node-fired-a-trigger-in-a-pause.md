# An upgraded node fired a login trigger throughout a pause

Case: `wrong-upgraded-node-fires-a-login-trigger-throughout-a-pause`. Found by a model testing the operator's tools.

**How it showed.** Two audit rows a second.

**Cause.** A process learnt of the trigger only from its clients' logins.

**Fix.** The first health check of a pause asks.

**Cost.** One query for each pause.

**Test.** The case, in test/known/fixed.
