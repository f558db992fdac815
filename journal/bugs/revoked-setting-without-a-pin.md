# A revoked setting ended a session that had lost nothing

**How it showed.** No pin was free, and the right to a client's setting was revoked during its transaction. Its `COMMIT` was answered, and then its session ended with 53300, even if its next statement was `RESET ALL`.

**Cause.** The scrub could not give the setting again, so the client needed a pin, and the lack of one counted as lost state. But all had been read back by then.

**Fix.** The backend is closed and the session goes on with its settings. It is then like a client whose right was revoked while it had no backend.

**A stated limit.** Such a client is served if its next statement resets the setting, if the right is back, or if it gets an idle backend that still has its settings. Otherwise it can have no backend:
`SET`, `set_config` and a startup option all check the right. It gets the server's 42501 with a hint, before anything runs. Its session then ends, so that a pool replaces a connection on which every statement would fail.
Going on without the setting would silently change what statements do. Demanding a pin at the `SET` would refuse working clients for a revocation that may never come.

**Test.** `limit-revoked-setting-gets-no-backend`, which got the 53300 without the fix.
