# A restart ended sessions that had left nothing

Cases: `wrong-restart-ends-a-session-whose-plain-statement-had-been-answered`, `wrong-restart-in-a-pause-ends-a-client-that-has-chained`. Found by a model testing the cluster under faults, and by one testing the operator's tools.

**How it showed.** A backend was lost behind a plain statement, or in the empty block of a `COMMIT AND CHAIN`. The next request ended the session.

**Cause.** The proofs could not be verified while the server was down, so they counted as wrong. An empty block counted as an open transaction.

**Fix.** They are verified ahead of the next request. The modes of a chained block are read at once, and the next backend gets a `BEGIN` with them.

**Cost.** A round trip behind each chain.

**With a function** (`wrong-restart-ends-a-chained-client-that-has-run-a-function`) the session still ended. Every version changed with a restart, so another body meanwhile could not be ruled out.
A version now keeps the stamp of its rows apart from the server's start. The session goes on if the stamps are the same, and both the old and the new proof show that nothing is left.

**Test.** `TestChainedBlockKeepsItsModesWithoutItsBackend` in test/sessions, and the cases.
