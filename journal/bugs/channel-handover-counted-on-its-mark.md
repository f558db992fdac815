# Moving a channel to the shared listener counted on its mark

A `LISTEN` in a transaction runs on the client's backend, and a notification of ours then marks where the shared listener takes over.

**Two symptoms.** On PostgreSQL 19, notifications of an older channel came out of order. And the `COMMIT` hung while a writer that had sent a `NOTIFY` waited for a standby.

**Causes.** We took a backend to have read the queue up to its own `NOTIFY` by its next query. Version 19 does not wake a backend for which another's wake-up is pending.
And a commit that notifies holds a lock of the whole cluster until its wait for the standby is over, so the mark could not be sent.

**Fix.** The session waits until the mark has come back. If the lock is held for 200 ms, and the backend has had nothing on a new channel, there is nothing to put in order,
and no mark is sent.

We first meant to do without the mark whenever nothing had come. But a notifier signals only after its commit, so one notification could fall between the two listeners.
Pinning such clients would not have removed the mark either: a client that already listens through the shared backend must be moved the other way.
