# Readers who come after a promotion are taken to have outlived it

**Open.** Case: `wrong-lifted-default-ends-readers-who-came-after-the-promotion`. Found by a model testing [an earlier fix](lifted-fence-left-clients-read-only.md).

**How it shows.** A read-only role has had clients ever since before a failover. Its default is lifted and nobody is ended, yet readers who logged in after the failover get 57P01.

**Cause.** `learnDefaults` replaces a login's defaults only when they change. So new clients get the old ones, with the old primary's timeline.

**Tried and undone.** Read-only defaults were also replaced when the timeline changed. That spared the later readers, and caused a worse bug, which a model testing the change found.
After a switchover behind a read-only default, one login between the promotion and the `RESET` was enough. That reader could open a read-only backend. The clients from before the
promotion shared it, since `Defaults.Same` ignores the timeline, and so never met `outlivedFence`. They kept the backend in use, and got 25006 for good instead of being ended.
A fix would have to keep the two kinds of reader on separate backends.
