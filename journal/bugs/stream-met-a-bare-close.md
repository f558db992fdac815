# A stream of node-postgres met a bare close

Case: `hang-stream-of-node-postgres-never-ends-after-a-drains-refusal`. Found by a model testing drivers.

**How it showed.** Within a second of a drain's 57P01, Knex started a stream on the same connection. It never ended.

**Cause.** The node keeps the socket open so that the error is read, and closed it at the next request. The driver then waits for a ReadyForQuery for good.

**Fix.** A request that begins as such a stream does gets 57P01 and ReadyForQuery ahead of the close. Others still get only the close, by which their drivers know that nothing ran.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed, which sends the driver's messages. The finder's script with Knex itself was right too, on 15.
