# A pause waits for a lock holder behind a fence

**Open.** Case: `hang-pause-waits-for-a-lock-holder-behind-a-fence`. Found by a model testing [the fix that caused it](fence-missed-idle-and-pinned-backends.md), which stays since the old bug lost rows.

**How it shows.** A statement waits for a client's advisory lock, and the primary is made read-only. The holder's unlock is held, so the statement never ends and `PAUSE` does not return.

**Cause.** A fence holds even a client whom the pause would excuse.

Nothing was tried. These were judged on paper:

| Fix | Why not |
|---|---|
| Excuse the holder, as a pause does | Its next transaction may be a `BEGIN READ WRITE`, which commits on the fenced host and is lost |
| Excuse only a plain unlock | The session asks once for all that it sends until it rests, so a write may be pipelined behind it. It would have to ask again at each message |
| Close the holder's backend | It loses its session and its lock though the fence may be lifted, and the waiter's transaction, which began writable, goes on to commit on the fenced host |
