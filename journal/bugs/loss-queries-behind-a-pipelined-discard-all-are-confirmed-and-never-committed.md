# Queries behind a pipelined DISCARD ALL were never committed

Case: loss-queries-behind-a-pipelined-discard-all-are-confirmed-and-never-committed

Found by a model trying suspected losses.

**How it showed.** On PostgreSQL 18, simple queries behind a pipelined DISCARD ALL joined one open transaction, and were confirmed but never committed.

**Cause.** A hidden statement ahead of the Query opened a pipeline's implicit block, and no Sync followed, lest that commit the client's work.

**Fix.** A hidden Sync follows if the client's last Execute has ended its transaction, as COMMIT, ROLLBACK, DISCARD ALL and DROP DATABASE do. VACUUM was on that list at first, until the test showed that a direct connection stays in a transaction behind it.

**Test.** The case, and `TestSessionIsFollowedPastItsBounds`.
