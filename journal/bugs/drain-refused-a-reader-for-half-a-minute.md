# A drain refuses a client's statements for half a minute

Case: `wrong-drain-fails-every-statement-of-a-reader-for-30-seconds`. Found by a model testing drivers under faults.

**How it shows.** A postgres.js client with two nodes listed has read a few MB when its node drains. About 965 inserts in a row get 57P01 over 27 s, while the other node is ready. None of them has run.

**Cause.** The node [stays until a slow client would have read its replies](drain-closes-behind-the-last-reply.md), and many drivers use a connection until it is closed.

**Tried, and undone.** Closing on a client that sends a new request after its refusal, with nothing left undelivered. Three inserts then failed, in 0.3 s.
But behind a balancer, a client that sends without reading looks the same. A model testing the change saw HAProxy's reset cut off the reply to a committed `UPDATE`
(`wrong-drain-behind-haproxy-cuts-the-reply-of-a-pipelining-client`). A lost outcome is worse than true refusals.

**Since then** the node stays that long [only behind a balancer](../endings.md).

**Behind a balancer** (`wrong-drain-behind-a-balancer-fails-a-readers-statements-for-seconds`), each prompt refusal let the client fail one more statement.
The node now refuses two requests, and gives the rest only the close. After a read of 1 MB, postgres.js lost two or three inserts, by its version, and not one every 20 ms.
One refusal would be too few (judged on paper): a pool that rolls back or pings after an error would wait, where it now drops the connection at once.
The test is `TestDrainStopsAnsweringAClientThatIgnoresItsRefusals`.

**Still open** is the wait (`hang-drain-behind-a-balancer-holds-a-reader-for-seconds`): the last of those inserts waited 8.5 s for the close. Closing sooner is the attempt that was undone above.
Nothing that a client sends proves what it has read.
Closing sooner only on a client that has no write among its unread replies would satisfy the case (judged on paper). It would leave the wait for any client that inserts, and cut off a reader that pipelines.

**Tried, and not kept:** serving such a client for as long as it would have been given to read at the drain's start, and refusing it only then. After 1 MB, a client that asked for one byte every 20 ms waited 1.1 s at most.
But one that went on reading 100 KB every 0.2 s waited 19 s, and the case, which asks without a pause, saw the close after 28 s in place of 8. Three tests of drains failed too, since a draining node then runs new statements.
Nothing is left to try: the node would need a proof of what has been read, and a balancer passes none on.
