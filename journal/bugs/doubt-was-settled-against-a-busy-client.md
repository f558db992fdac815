# A crash ended a plain session that spoke during the outage

Case: `wrong-crash-ends-a-plain-session-that-speaks-during-the-outage`. Found by a model testing [a fix](restart-ended-plain-sessions.md).

**How it showed.** Only a client that was silent until the server was back kept its session.

**Cause.** The look-up failed at once while the server was down.

**Fix.** It is repeated for as long as the request could wait.

**Cost.** None.

**Test.** The case, in test/known/fixed.
