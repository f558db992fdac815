# A client kept its backend on a stalled primary

**Found by:** a model testing clients (`wrong-client-that-once-asked-for-its-pid-is-sent-to-a-primary-known-to-be-stalled`).

**How it showed:** A client had once asked for `pg_backend_pid()`. Its next insert went to a primary that the node knew to be stalled, and failed at the failover. Others' inserts waited, and were stored.

**Cause:** Such a client keeps its backend while there are plenty, and an outage did not count as a shortage.

**Fix:** It does. **Cost:** After an outage the ID names no process. **Test:** The case.
