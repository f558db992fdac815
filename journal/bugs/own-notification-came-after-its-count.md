# On PostgreSQL 19, a client's own notification came after it was counted

**How it showed.** `TestClientKnowsItsOwnNotificationsByProcessID` failed in 2 runs of 12 on 19. A client's own notification had a backend's process ID, or 0.

**Cause.** A session [counts its own notifications](own-notification-had-another-process-id.md) on its leased backend, and then claims as many from the shared one.
Both must have read the queue up to the client's commit by their next reply. By their source, 15 and 18 ensure that: a commit signals every listener that is behind before it is answered.
On 19 it skips a listener whose `wakeupPending` is set, itself included. Another notifier sets that flag under a lock and sends its signal later, and the client's whole transaction can fall in between.

**Fix.** From 19 on, a listener's transaction that may have notified ends with [a mark](channel-handover-counted-on-its-mark.md), as one that adds a channel does. Once both backends have delivered the mark,
they have delivered all before it. The proof says which statements may notify, and whatever it does not cover counts as one.

**Weighed, not built.** Nothing but a signal makes a listening backend read the queue, so a further round trip would only narrow the gap.
A mark behind every write needs no proof, but would take the cluster's lock for notifiers in each transaction of a listener.

**Cost.** Such a transaction takes one more commit that notifies, and a `LISTEN` on the shared backend. If the mark cannot be sent, because that lock is held for 200 ms or the queue is full, the session counts as before.
It is then wrong only if another notifier has still not sent its signal.

**Tests.** `TestOwnNotificationIsKnownWhenItsBackendWakesLate` and `TestOwnNotificationIsKnownWhenTheSharedBackendWakesLate`. A relay holds the notification back until the next one. Both failed at their first statement without the fix.

**Still open:** `wrong-own-notification-without-a-mark-on-19`. The notification arrives, once and in order, with the backend's process ID. These ways were weighed against the source of 19:

| Way | Why not |
|---|---|
| Wait for the mark however long | A transaction that only *may* have notified would [hang while a standby is away](channel-handover-counted-on-its-mark.md), which is far likelier than this race |
| Wake the backend otherwise | Only a commit that notifies sends that signal. A `LISTEN` reads the queue only if it is the session's first |
| Close the backend, and claim all that still comes from its ID | The shared backend may be late with what the previous holder sent. A client that skips its own notifications would then miss one |
