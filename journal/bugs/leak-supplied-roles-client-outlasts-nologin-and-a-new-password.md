# A supplied role's client outlasted `NOLOGIN` with a new password

Case: `leak-supplied-roles-client-outlasts-nologin-and-a-new-password`. Found by a model testing the fixes for credentials.

**How it showed.** Its statements waited, and it wrote again once the role was opened.

**Cause.** [The wait for a lagging file](error-supplied-password-ends-all-clients-while-its-file-lags.md) caused it. The server tests the password first, so its refusal hid that the role was shut out.

**Fix.** Such a refusal has the login vetted. Clients that a purge has put in doubt are ended unless the role is known to be there with `LOGIN`.

**Test.** The case.
