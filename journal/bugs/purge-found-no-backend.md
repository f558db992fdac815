# A purge that found no backend left an intruder connected

Case: `leak-purge-finds-no-backend-of-the-intruder`. Found by a model that tested [the handling of changed passwords](new-password-revived-an-intruder.md).

**How it showed.** A password was changed and used, and other roles took that role's backends. Terminating its backends found none, and a client with the
old password wrote on. So it did after cut links, and where the database trusts the proxy.

**Cause.** Such a purge leaves no trace on the server.

**Fix.** A time without any backend counts as a purge. So that this is rare, a login whose clients have an older secret keeps the backend of a trial login,
on which no statement runs. Its last backend is the last to be evicted, and while such ones are at most a quarter of the budget, only a use that has no backend takes one.

**Cost.** One idle backend for each such login. If it still loses all, as after cut links or with more busy roles than backends, its clients with an
older password or token [are ended](no-backend-for-an-old-password.md). Where only the proxy checks passwords, the first backend after such a time costs two more queries.
There, 16 busy roles on 4 or 8 backends did 19% less work, in one run each on a busy machine. Where the server checks passwords, they did 3 to 5% less.

**Judged on paper.** Opening another backend at once leaves a gap, which an intruder could bring about again and again. Never evicting the last one starves other roles.

**Tests.** `TestPurgeThatFindsNoBackendEndsTheIntruder` in test/access, which failed without the fix. `TestRoleKeepsABackendForItsClientsWithAnOlderPassword` and `TestLastBackendOfClientsWithAnOlderSecretIsEvictedLast` hold
what must not change. The case itself can no longer take the role's backend away.
