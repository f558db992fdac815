# A login with a forbidden option of an extension was admitted

Case: `wrong-login-with-a-forbidden-extension-option-is-admitted`. Found by a model testing rights.

**How it showed.** The login succeeded and its inserts merged, where directly it gets 42501.

**Cause.** Every name with a dot was left out of the trial, so that tenants could share one.

**Fix.** A name is left out only if it is well formed and no defined setting has its prefix.

**Test.** The case.
