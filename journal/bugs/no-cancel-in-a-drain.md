# A statement could not be cancelled in a drain

Case: `wrong-statement-cannot-be-cancelled-in-a-drain`. Found by a model testing how sessions end.

**How it showed.** A driver gave up on a statement behind a lock while its node drained. The cancel found the port closed, and the statement went on to commit or to `drain-timeout`.

**Cause.** The drain began by closing the listener.

**Fix.** The listener stays open, or is opened again, while a statement in any of the node's processes has lasted for 100 ms. Logins then get 57P03, as in a server's smart shutdown.

**Tried first.** Keeping it open while any transaction was. That is so in every drain under load, just when the other clients connect again, and some drivers try their next host only after a closed port.

**Cost.** While such a statement lasts, those drivers' logins fail. A cancel in a statement's first 100 ms may still find the port closed.
