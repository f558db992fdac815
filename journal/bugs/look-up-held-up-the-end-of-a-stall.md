# A look-up held up the end of a stall

In [the soak](../soak.md), a node that woke from a pause sometimes stayed down for 10 s more. Its log refused one login, and found the database 8 ms later.

A health check that gets no answer starts a stall, which only a new login of the node's own can end. That request shares a queue with the look-ups for clients' logins, which may not dial meanwhile.
A look-up that came in the tenth of a second between two checks headed the queue, and only a queue's head is planned. So the check waited until the look-up gave up.

The check now goes first in that queue. `TestLookupDoesNotHoldUpTheCheckThatEndsAStall` fails without that.
