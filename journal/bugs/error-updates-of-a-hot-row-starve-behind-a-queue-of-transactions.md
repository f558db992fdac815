# Updates of a hot row starved behind a queue of transactions

Case: error-updates-of-a-hot-row-starve-behind-a-queue-of-transactions

**Found by** a model testing hot and blocked rows. [The limit of two waiters for a hot key](../after-a-lock.md) had caused it.

**How it showed.** Eight transactions took turns at a row. Of thirty clients that updated it, two a round got through, and the others got 57014 after 6 s.

**Cause.** The others counted on a flush, which waits for 400 ms at most and so never reached the head of the queue.

| Option | Verdict |
|---|---|
| A row that has failed again asks for a backend | Not built. It is the loop that the limit had ended: each has a commit of its own, so the queue grows and more flushes fail |
| A longer wait among the table's retries | Not built. They have one flight, and rows with brief locks would stand by |
| **Such rows wait together, in a flush on a waiter's backend** | Chosen |

**Fix.** A row that is blocked although another has just got past parks in a queue for its lock. That flush waits for up to 4 s, or its rows' shortest `statement_timeout`, but only in its first statement. It takes no turn and no lock ahead of its check, so it holds only what its clients would hold in that wait.
Its batch mates with that key go with it. At first they went by the retries, and since the lock seemed gone at each round, some went to and fro for 10 s. The longest wait in eight runs was then 1.7 to 3.4 s, and directly about 1.8 s.

**Cost.** The answer to [a cancel](wrong-cancelled-updates-of-a-hot-row-wait-on-in-line-and-are-stored.md), or a timeout, can come 4 s late.

**Left.** A queue of over 4 s, or from PostgreSQL 17 on of over a quarter of `flush-silence`, still lets only two rows of a node through in a round. That has no case: behind two transactions of 4.5 s each, 21 direct updates timed out too, and 26 through a node. One bad row costs its batch that round.

**Test.** `TestRowsOfAHotKeyGetThroughItsQueue`, under a fake clock. The case compares times, so it is among the timed ones.
