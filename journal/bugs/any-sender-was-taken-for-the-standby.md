# Any WAL sender was taken for the standby

Case: `hang-another-wal-sender-hides-that-the-standby-is-away`.

**How it showed.** A case about `statement_timestamp()` got no answer, once, in CI. Run alone, it hung 3 times in 150.

**Wrong guesses.** That an automatic `ANALYZE` had committed meanwhile: none of the 150 logs had one. That the client came before the node's first look at the senders: the log had that look earlier.

**Cause.** The node took the standby to be away only if the server had no WAL sender at all. The case's direct `replication=database` connection is one, and a health check had met it.
So the read was not given the chance to show its locks, and waited at the barrier. An asynchronous standby or a change-data-capture reader would have done the same, every time.

**Fix.** A sender whose priority is 0 cannot be the synchronous standby, and no longer counts. The first case then ran 400 times with no hang. The new one fails every time without the fix.

**Left.** A role without `pg_read_all_stats` sees no priority. There, and in the moment before a health check, the first such reads still wait. The known issues say so.
