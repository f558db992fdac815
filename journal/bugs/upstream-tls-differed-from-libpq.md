# The upstream's TLS differed from libpq's

Two leads with no case. Found by models that tested and read 0.1.0.

**How it showed.** `PGSSLCERT` was ignored. Under `sslmode=prefer`, a role that `pg_hba.conf` admits only without TLS was refused.

**Cause.** The certificate was taken from the URL alone, and only a server that offers no TLS made the node go without.

**Fix.** The environment's certificate is used if the URL names none. A login that `pg_hba.conf` rejects is tried once more without TLS, if `sslmode` allows.

**Cost.** Under `prefer`, such a rejection costs the server two attempts, as it does with libpq.

**Test.** `TestProxysCertificateMayComeFromTheEnvironment` and `TestPreferredTLSIsLeftOutIfTheDatabaseRejectsIt` in test/access.
