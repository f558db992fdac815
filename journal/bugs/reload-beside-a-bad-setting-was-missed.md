# A reload of pg_hba.conf was missed beside a bad setting

Case: `leak-pg-hba-reload-is-missed-beside-a-bad-setting`. Found by a model testing logins.

**How it showed.** A role that the server now rejected got in for up to `login-cache`.

**Cause.** With an error in postgresql.conf, a reload applies pg_hba.conf but leaves `pg_conf_load_time()` as it was.

**Fix.** A login's stamp asks whether the file has such an error. While it has, no trial login is remembered.

**Cost.** 0.6 ms of the server's time for each stamp, measured once on 15. Logins that arrive together share one.
While the file has an error, each login opens a backend, even before any reload, which nothing shows. A model testing this reported a third of the throughput for a role with a connection limit.

**What remains.** Only a superuser may ask, unless the right is granted: `leak-unprivileged-node-misses-a-pg-hba-reload-beside-a-bad-setting`. We found nothing else that such a reload changes in a backend.
The only other fix is a new backend for each login, on every node that is set up as the manual advises. That was judged worse than five seconds' delay after a slip.

**Test.** The case, in test/known/fixed.
