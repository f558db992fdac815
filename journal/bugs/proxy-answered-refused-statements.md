# Statements that the server refuses succeeded

**Found by:** a model testing prepared statements and sequences (`wrong-refused-statements-are-accepted`).

**How it showed:** `DELETE .. WHERE id IN lastval()` deleted a row. `SELECT lastval()` outlived a `REVOKE` or `DROP`. Bad bytes, `SELECT pg_catalog. 1`
and a call without the right to it were answered with success.

**Cause:** A rewritten call stood in parentheses, which mended bad syntax. The proxy answered statements without knowing what the server would say.

**Fix:** Only a call in a `DO` block gets parentheses, since PL/pgSQL would take its `THEN` for that of an `IF`. `SELECT lastval()` goes to the
server. So do a text whose encoding is in doubt, and `pg_advisory_unlock_all()` under `SET ROLE`.

**Cost:** `SELECT lastval()` needs a backend. `TestPingsAndResetsNeedNoBackend` no longer lists it.

**Test:** `TestProxyAnswersNothingThatTheServerRefuses`.
