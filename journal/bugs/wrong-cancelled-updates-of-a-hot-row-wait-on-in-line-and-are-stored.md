# Cancelled updates of a hot row were stored

Case: wrong-cancelled-updates-of-a-hot-row-wait-on-in-line-and-are-stored

**Found by** a model testing hot and blocked rows. [The wait in line](error-updates-of-a-hot-row-starve-behind-a-queue-of-transactions.md) had caused it.

**How it showed.** Clients cancelled while their flush waited for a lock for seconds. It then got the lock, and stored their rows.

**Fix.** Such a flush commits in a round trip of its own, and rolls back if a client has withdrawn by then. Cancelling the backend instead could hit the commit of the other rows.

**Cost.** That round trip. The cancel is still answered only when the wait ends, and the other rows lose their round.

**Test.** The case, which goes by times and so is among the timed ones.
