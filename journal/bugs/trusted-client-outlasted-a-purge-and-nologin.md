# A client outlasted a purge and NOLOGIN where the node is trusted

Case: `leak-client-outlasts-a-purge-and-nologin-where-the-node-is-trusted`. Found by a model testing the fixes of logins.

**How it showed.** It went on writing, although the server refused each recheck.

**Cause.** The look-up of its password, which was still right, undid the refusal before anyone was ended.

**Fix.** A refusal ends the clients at once.

**Test.** The case.
