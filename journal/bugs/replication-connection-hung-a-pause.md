# SQL on a replication connection hung a pause, or itself

Found by two models that tested [the fix which caused these](replication-connection-wrote-unseen.md). The tests are in test/operation.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `hang-pause-waits-for-a-replication-client-that-has-left` | A WAL sender that waits for a lock does not look at its socket | It gets `client_connection_check_interval`, as other backends do | `TestPauseWaitsForNoReplicationClientThatHasLeft` |
| `hang-pause-deadlocks-with-a-select-on-a-replication-connection` | A `SELECT` that had written was held with its locks, which an open transaction needed | It goes on, and is waited for, until `PAUSE` has returned | `TestPauseEndsAlthoughASelectOnAReplicationConnectionHasTakenALock` |
| `hang-pause-waits-for-a-replication-writer-behind-a-lock-holder` | The pause asked only whom its own backends wait for | It asks about writing WAL senders too | `TestPauseLetsThroughWhatAReplicationConnectionWaitsFor` |
| `hang-pause-never-settles-while-replication-clients-select-a-writer` | The second fix above let such writes go on without end | After one, that connection's reads are held until the pause ends | `TestPauseLetsAtMostOneWritingSelectOfAReplicationConnectionThrough` |
| `hang-sync-during-copy-on-a-replication-connection` | A Sync waited for the end of the `COPY`, which was behind it | It is dropped, as the server would ignore it | `TestReplicationConnectionAnswersAsADirectOne` |

**Cost.** A statement whose client has left is stopped, where directly it would run on. A Sync that overtakes the server's call for data waits up to a second.

**Open.** `wrong-setval-on-a-replication-connection-passes-a-pause`: a `SELECT` must run for the server to tell whether it writes, and no rollback undoes `setval`.
A query that names `setval` or `nextval` is now held at once, but the case shows a function that calls one. Running it read-only first was judged on paper: that would mean holding back
all its rows, and running twice what no rollback undoes, such as reading a slot's changes.
