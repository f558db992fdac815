# A chained commit was uncertain while the primary took no login

Case: `wrong-chained-commit-is-uncertain-while-the-primary-takes-no-login`. Found by a model testing durable commits.

**How it showed.** In a smart shutdown, `COMMIT AND CHAIN` at a low `synchronous_commit` was stored and got 08007.

**Cause.** A barrier that gets no connection runs on the client's backend, but that had a block open again.

**Fix.** The block is empty. The node reads its modes, ends it, runs the barrier and opens one like it.

**Cost.** Three round trips there.

**Left.** A request that runs further statements behind its commit has no such moment, and still gets 08007 there.

**Test.** The case.
