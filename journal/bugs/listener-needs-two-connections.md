# A listener needs two of its role's connections

**Found by:** a model testing drivers (`hang-listener-at-its-roles-connection-limit-can-run-nothing`).

**How it showed:** A role has `CONNECTION LIMIT 1`. After `LISTEN`, each of its client's statements gets 53300.

**Cause:** The shared listening backend logs in as that role, and statements need another.

**Fix:** Under a limit of one, on the role or the database, a client listens on its own backend, which it pins while it has a channel. Its notifications are relayed as they come.
Listening as the proxy's own role was rejected on paper, since whoever may end a role's sessions must be able to end its listening.

Another model found the same under a limit of three (`hang-transactions-that-listen-fill-a-roles-limit-and-wait-for-their-own-feed`): three transactions that had listened each kept a backend until the shared one was there, and were ended.
They now stay on their own too, once the limit has refused the shared one. That holds only while the login has no more clients than its limit, since their pins would shut the rest out for good. With more, such a circle still ends its clients after `backend-wait`; directly the further clients could not have connected.
That is open (`hang-transactions-of-a-crowd-that-listen-fill-a-roles-limit`). Left to try, for which there was no time: opening the shared backend before such a transaction gets its own.

**Cost:** Such a client's inserts do not merge while it listens, and a second client of the role gets 53300 meanwhile, as it would directly. A limit that is lowered to one under a listener still leaves that without a backend.

A model that read the fix found that it first pinned too many: superusers, to whom no limit applies, and each of several clients that had shared two backends (`loss-superusers-listeners-are-pinned-by-a-limit-that-does-not-apply`, `wrong-listeners-past-a-small-connection-limit-are-refused`). Both are mended. Pinning under a limit of one for each node was undone too, since a later listener of that node then had no place (`hang-second-listener-under-a-limit-of-two-can-run-no-statement`); the manual asks for three for each node. Asking that it be the login's only client was undone, since a killed predecessor may still count (`hang-restarted-listener-under-a-limit-of-one-can-run-no-statement`). Past the cap on pins it uses the shared backend, whose refusal ends no session.

**Tests:** Those cases, and `hang-listener-under-a-limit-of-one-differs`, which is seeded.

**Also open,** both found by that model and seen too late for an attempt. `hang-listener-pinned-for-a-full-limit-shuts-out-the-next` comes from the second fix: a limit that was full for a moment pins a listener, and the next one's shared backend takes the last place.
That fix stays, since the old bug ended sessions that had committed. `hang-listeners-on-two-nodes-fill-a-limit-of-two` is older. Left to try for both: a lone `LISTEN` that would take a limit's last place pins too. That has since been done, for [the one](hang-listener-pinned-for-a-full-limit-shuts-out-the-next.md) and most of [the other](hang-listeners-on-two-nodes-that-know-each-other-fill-a-limit-of-two.md).

**One rule in place of those was built, and lost** ([patch](../listeners-pin-under-small-limits.patch)): under any limit below 8 a listener pins, and the wait for the limit's refusal goes. On PostgreSQL 18:

| Step | Outcome |
|---|---|
| Always pin below 8 | The crowd and the pinned listener are right. On two nodes the second login gets 53300, since the first node keeps its trial's backend idle beside the pin. Four listeners and a writer under a limit of three, who shared two backends, are refused |
| And a session takes over that idle backend | Two nodes are right |
| And a lone `LISTEN` stays shared while the clients outnumber the limit | Not run. It could spare the four and the writer only if all connect before any listens |
| Eight transactions that listen under a limit of 8, and commit together | Sessions are ended after their commit. Today they are right, as directly |

So the wait would have to stay for larger limits, and the rule deletes nothing. It would trade three clear errors under limits of two and three for refusing workers that share such a limit today.
