# Row held behind a reload gets a late time and its successor is skipped

Case: loss-row-held-behind-a-reload-gets-a-late-time-and-its-successor-is-skipped

Found by a model checking a record of clients under faults.

**How it showed.** A reading is skipped in silence, since the one before it was held in the node and merged with a late time. That takes a reload of the server, and a later stall. A device sends a row for each second, under a key of its ID and the rounded `now()`, with ON CONFLICT DO NOTHING. Its first row after the reload waits in the node during a stall. It is not refused, and gets the time at which the stall has ended. The next reading, sent seconds after it, meets that key.

**Cause.** `offer` in internal/session/insert.go calls `followReload`, which waits for the server, ahead of `merger.Start`. That takes `Came` and `heldSince` from its own clock (internal/merge/client.go), so the wait counts neither for the row's time nor as a hold.

**Fix.** A row's arrival, and its hold, count from when the node read the request. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/timed/loss-row-held-behind-a-reload-gets-a-late-time-and-its-successor-is-skipped.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
