# A reload took a broken source of passwords

Case: `error-reload-takes-a-broken-password-source-and-shuts-clients-out`. Found by a model trying suspected losses.

**How it showed.** After a typo in `backend-password-dir`, `RELOAD` succeeded, and clients failed once they needed a backend.

**Cause.** A reload read no file, and threw away the passwords that worked.

**Fix.** A reload fetches the password of each role that is new to the source, and has the primary try it unless another is known to work. A password that has worked is kept across reloads until it is refused. See [one source](../credentials.md).

**Test.** The case, and `TestDrawnRotationsAndReloadsEndNoClient`.
