# A login that waited at the prompt missed NOLOGIN

Case: `leak-login-that-waits-at-the-prompt-misses-nologin`. Found by a model testing the fixes of logins.

**How it showed.** It gave its password a second after the change, and got in.

**Cause.** The stamp was read only before the exchange. The server tests the role after it.

**Fix.** It is read again.

**Cost.** A login with a password costs two small queries, where it cost one.

**Test.** The case.
