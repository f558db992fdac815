# Pins are refused while backends are free

**Open.** Cases: `hang-pins-are-refused-while-backends-are-free`, `wrong-commits-past-the-pin-cap-lose-lastval-to-a-long-migration`. Found by a model that compared the manual with the promises.

**How it shows.** Of 24 backends, 14 may be pinned. The next client that takes an advisory lock gets 53300, though others are idle.

**Cause.** A pin cannot be taken back, so some backends are kept for the clients that need none.

**Tried.** We let pins take all but one of the 18 backends that clients may have. Both cases' clients then fit. Eighteen clients took a lock, one more opened a transaction, and four read, with a `backend-wait` of 3 s (one run, PostgreSQL 18):

| Cap | Pins refused | Readers refused |
|---|---|---|
| 14 | 4 | 0 |
| 17 | 1 | All 4 |

So any cap only moves the refusal, and a higher one moves it to clients that have no part in it. A client's state needs a process of its own, and `max-backends` bounds those. It was not kept.

**Not built.** A narrower rule for which migrations make an owner. A sequence's value could be held past the cap until another client needs the backend, but a migration that blocks inserts is just when one does.

Judged again once [connected logins had a place each](blocked-roles-shut-out-another.md), with nothing built: the backends that are free are those very places, and a pin in one cannot be taken back.

**Built, and not kept.** A pin could pass the cap if its client was the last one without a pin, so that no connected client could suffer. The case then passed. But clients also connect later.
Of eighteen that took a lock, 1 was refused for 4. Of three transactions and four readers that came next, 6 were refused for none (one run each, on 18). Which is right depends on who comes next, which the node cannot know. Nothing is left to try.
