# A statement could not be cancelled in a drain

Case: `wrong-statement-cannot-be-cancelled-in-a-drain`. Found by a model testing how sessions end.

**How it showed.** A driver gave up on a statement behind a lock while its node drained. The cancel found the port closed, and the statement went on to commit or to `drain-timeout`.

**Cause.** The drain began by closing the listener.

**Fix.** The listener stays until no session of any of the node's processes takes requests. Logins get 57P03 meanwhile, as in a server's smart shutdown.
It does not stay for the goodbyes, which take seconds in every drain: a balancer moves on by itself only from a closed port.

**Cost.** While a transaction outlasts `drain-delay`, a new client gets 57P03 in place of a refused connection, and another program cannot bind the port. The HTTP port was always held so.
