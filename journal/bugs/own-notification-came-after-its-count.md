# On PostgreSQL 19, a client's own notification came after it was counted

**How it showed.** `TestClientKnowsItsOwnNotificationsByProcessID` failed in 2 runs of 12 on 19. A client's own notification had a backend's process ID, or 0.

**Cause.** A session [counts its own notifications](own-notification-had-another-process-id.md) on its leased backend, and then claims as many from the shared one.
Both must have read the queue up to the client's commit by their next reply. By their source, 15 and 18 ensure that: a commit signals every listener that is behind before it is answered.
On 19 it skips a listener whose `wakeupPending` is set, itself included. Another notifier sets that flag under a lock and sends its signal later, and the client's whole transaction can fall in between.

**Fix.** From 19 on, a listener's transaction that may have notified ends with [a mark](channel-handover-counted-on-its-mark.md), as one that adds a channel does. Once both backends have delivered the mark,
they have delivered all before it. The proof says which statements may notify, and whatever it does not cover counts as one.

**Weighed, not built.** Nothing but a signal makes a listening backend read the queue, so a further round trip would only narrow the gap.
A mark behind every write needs no proof, but would take the cluster's lock for notifiers in each transaction of a listener.

**Cost.** Such a transaction takes one more commit that notifies, and a `LISTEN` on the shared backend.

**Tests.** `TestOwnNotificationIsKnownWhenItsBackendWakesLate` and `TestOwnNotificationIsKnownWhenTheSharedBackendWakesLate`. A relay holds the notification back until the next one. Both failed at their first statement without the fix.

## When no mark can be sent

Case: `wrong-own-notification-without-a-mark-on-19`. If the notifiers' lock was held for 200 ms, or the queue was full, the session counted as before, and could be wrong.

| Way | Result |
|---|---|
| Wait for the mark however long | Not built. A transaction that only *may* have notified would [hang while a standby is away](channel-handover-counted-on-its-mark.md) |
| Wake the backend otherwise | Not built. Only a commit that notifies sends that signal. A `LISTEN` reads the queue only if it is the session's first |
| Close the backend, and claim all that still comes from its ID | Not built. Nothing says when that claim ends, and the system may give the ID to another process |
| Claim by the lease, and keep the backend until a mark gets through | Built and kept |

**Fix.** The count is gone. Whatever the shared backend delivers from a backend while a listener has it is that client's own. That is exact if all has been heard at both ends of the lease:

- At the start, a Sync of the shared backend shows that. On 19 it takes a mark, but only if the backend may have notified since its last one. If that mark cannot be sent, the backend is closed and the listener takes another.
- At the end, a listener whose mark cannot be sent stays pinned, so its claim goes on. Its next transaction tries again. Without a pin it waits for the mark, which is a stated limit: the node only waits, for want of a backend.

**Cost.** One more Sync of the shared backend for each lease of a listener. On 19, while nobody can notify, a listener waits 200 ms for each backend that it must close. Clients that do not listen only set a flag.

**A wrong guess.** A spare pin seemed enough. A node that had just started had none, and the listener waited for the standby.

**Test.** The case now has the leased backend, the shared one or both wake late, and blocks either mark.
