# A statement's second run missed its own name

Test: `TestGuardedStatementEndsAsDirectly`, "a change under a new name". The check of the promises found it, under DDL on other objects: about one 26000 a second.

**Cause.** A request that parses and runs a named statement has it under the client's name. The check behind the Sync closes such names, so that the backend can be released at once.
If the guard failed, that had happened before the statement was sent again. Each play of the test had prepared its statement in an earlier request.

**Fix.** Nothing is closed behind a request that may be sent twice. The scrub closes the names afterwards, which costs such a request one more round trip behind its answer.
