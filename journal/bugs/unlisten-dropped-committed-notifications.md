# UNLISTEN dropped notifications that had been committed

Case: `loss-unlisten-drops-committed-notifications`. Found by a model testing settings, notifications and cancels.

**How it showed.** A client sent `UNLISTEN` after another's `NOTIFY` had been answered, and never got that notification.

**Cause.** An idle backend sends what has been committed before it reads the next request. The proxy did not wait for what was
still on its way through the shared backend. `DISCARD ALL` and an `UNLISTEN` in a transaction or function lost them too, and
a poll with `SELECT 1` could come back without them.

**Fix.** Before a listening client's request outside a transaction, the session waits for an answer of the shared backend, and
delivers all that came before it. A cancel ends that wait, and nothing has run. Merged inserts do not wait,
since they cannot end a channel.

**Cost.** One round trip, which clients share, for each such request.

**Tests.** `TestRequestComesAfterWhatWasCommittedBeforeIt` in test/sessions, and
`TestCancelEndsTheWaitForAStalledSharedBackend` in test/access.
