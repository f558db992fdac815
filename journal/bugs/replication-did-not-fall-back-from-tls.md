# Replication did not fall back from TLS

Case: `wrong-replication-does-not-fall-back-from-tls`. Found by a model testing the operator's tools.

**How it showed.** With `sslmode=prefer` and `hostnossl` rules, a replication login got 28000 where other backends went on without TLS.

**Cause.** It had a way of its own to connect. **Fix.** It shares the fallback. **Cost.** A second try for a login that is rejected.

**Test.** `TestPreferredTLSIsLeftOutIfTheDatabaseRejectsIt` in test/access, which failed without the fix.
