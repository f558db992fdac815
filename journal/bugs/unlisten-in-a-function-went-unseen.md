# A function's UNLISTEN went unseen

Case: the first half of `wrong-unlisten-or-deallocate-in-a-function-goes-unseen`. Found by a model testing the released proxy.

**How it showed.** After `BEGIN; SELECT stop(); COMMIT` the client still heard the channel that `stop()` had left.

**Cause.** The leased backend did not listen, so an `UNLISTEN` left nothing to find. The proxy followed the command in the
client's text, through savepoints, and could not see into a function.

**Fix.** Every backend that a listening client leases listens on its channels first, and is asked for its list afterwards.
The following of commands is gone, and `pg_listening_channels()` works inside a transaction.
[shared-listeners](../shared-listeners.md) has the options.

**Cost.** Four more round trips for each transaction of a listening client that passes through, and a `LISTEN` for each of its
channels. If that backend is lost before its list is read, the session ends, as a direct one would.

**Tests.** testdata/channels.txt and testdata/handover.txt in test/sessions. The first has taken over the cases of
`TestUnlistenFollowsSavepoints`, whose code is gone.
