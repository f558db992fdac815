# Two writes of one row got the same version

Cases: `loss-stale-update-passes-a-version-from-clock-timestamp`, `loss-calls-of-one-batch-get-one-version-of-their-parent`, `loss-two-upserts-of-one-row-share-their-time`, `loss-upserts-of-a-key-with-a-null-share-their-time`. Found by a model testing rows that share a batch.

**How it shows.** A time in milliseconds serves as a row's version. Two writes in one batch got the same, so a stale client passed its optimistic lock and overwrote a confirmed write.

**Cause.** The rule that gives each such write a commit knew only `now()`, only the statement's own table, and only keys whose hashes are equal.

**Fix.** `plan/sametime.go` follows `clock_timestamp()` too, through defaults, `EXCLUDED`, functions, triggers and generated columns. A time counts as rounded unless it plainly is not.
Such a statement has a queue of its own, and passes through unless the node can compare its key. A row whose key has a NULL, a last space or a text that the node cannot read runs alone.
A function that updates and sees the time passes through.

**Cost.** Under a trigger that stamps with `clock_timestamp()`, updates of one key take a commit each, and units with them pass through. Counters that also store a time no longer merge, even in microseconds.

**Test.** `TestRoundedVersionsOfARowShareNoCommit`, with twenty ways to such a version.
