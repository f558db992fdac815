# A supplied password ended clients while its file lagged

Case: `error-supplied-password-ends-all-clients-while-its-file-lags`. Found by a model trying public bug reports.

**How it showed.** In the seconds between a rotation and its file, the node closed the pool's last backend, and ended the role's clients with 58000.

**Cause.** All that keeps a last backend asked whether the account held a secret, and one with a supplied password holds none. The refusal then ended each request at once.

**Fix.** A supplied password counts as a secret that may cease to work. A connected client's request waits for the source for up to `backend-wait`.

**Test.** The case, and `TestDrawnRotationsAndReloadsEndNoClient`.
