# A replication client's 08007 was not counted

Case: `tool-uncertain-write-of-a-replication-client-is-not-counted`. Found by a model following leads.

**How it showed.** No metric or log line showed it.

**Cause.** The relay only answered the client.

**Fix.** It is logged, and counted in `pgcarpool_sessions_broken_total`.

**Tests.** The case.
