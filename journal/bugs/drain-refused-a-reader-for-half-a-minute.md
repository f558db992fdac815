# A drain refused a client's statements for half a minute

Case: `wrong-drain-fails-every-statement-of-a-reader-for-30-seconds`. Found by a model testing drivers under faults.

**How it showed.** A postgres.js client with two nodes listed had read a few MB when its node drained. About 965 inserts in a row got 57P01 over 27 s, while the other node was ready.

**Cause.** The node [stays until a slow client would have read its replies](drain-closes-behind-the-last-reply.md), and many drivers use a connection until it is closed.

**Fix.** A client that sends a new request after its refusal, with nothing left undelivered, has read everything. That request is refused and the connection closed. Three inserts now fail, in 0.3 s.

**Cost.** Behind a balancer that is no proof: a client that keeps sending without reading looks the same while the balancer holds its replies. It can then meet the balancer's reset in place of those replies, and must treat them as uncertain.

**Test.** `TestDrainClosesOnAClientThatGoesOnAfterItsRefusal` in test/operation, which failed without the fix.
