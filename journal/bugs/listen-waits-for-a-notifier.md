# LISTEN in a transaction waits for a notifier (open)

Case: `hang-listen-in-transaction-waits-for-an-absent-standby`. Found by a model that checked its record of clients' requests under faults.

**How it shows.** The synchronous standby is away, and a writer that has notified waits for it. The `COMMIT` of `BEGIN; LISTEN` then waits too, until the standby is back.

**Cause.** A notification of the proxy's own marks where a channel moves to [the shared backend](../shared-listeners.md). The writer holds the server's one lock for notifiers.

**Weighed, not built.** Going without the mark after a lock timeout. The mark also makes the backend read the queue, so a notification that is committed and not yet
signalled could be lost without a sign. That is worse than the wait. A `LISTEN` outside a transaction needs no mark.
