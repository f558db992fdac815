# A live backend was ended as silent

Cases: `wrong-busy-transaction-killed-as-silent`, `wrong-copy-cut-while-it-waits-for-a-lock`. Found by a model testing clients and broken links.

**How it showed.** While the server was slow to accept connections, the node ended a transaction whose statements were all answered. A `COPY` that
waited 30 s for a key got 08007.

**Cause.** The pool closed every backend when no dial or check had succeeded for `session-silence`. And `TCP_USER_TIMEOUT` also fires on a peer that
acknowledges everything but does not read.

**Fix.** [Both are gone](../shared-budget.md#stalls). Each link is judged by whether its own packets are acknowledged.

**Cost.** A client of a lone primary that hangs waits for as long as it would directly.

**Test.** `TestStalledPrimaryGivesTheTrueOutcome` in test/access. On 0.1.0 it loses both a commit and a statement that is larger than the sockets
hold.
