# With exit_on_error, a bad row failed its batch mates or hung

**Found by** a model testing clients and broken links. Case: `wrong-bad-row-fails-batch-mates-under-exit-on-error`.

**Cause.** Flush backends inherited the setting, so a bad row's error counted as a lost backend. 91fca2a gave the batch 08007. Later code
knew that such a flush had rolled back, but not whose fault it was, and sent the same rows again until they got 53000 after 30 s. A statement that passed through got 08007
in place of its error.

**Fix.** Flush backends turn the setting off. Elsewhere, an error that is FATAL only because of it reaches the client as the statement's
own, and the session ends.

A merged row's error still left its session open, so a script went on (`wrong-session-outlives-a-merged-rows-error-under-exit-on-error`, a lead from a model's test).
The login's profile now has the setting, and such a session ends behind that error too. It is not served in the dock.

**Test.** `TestExitOnErrorCostsOnlyTheStatementAtFault` in `test/sessions`, and that case.

**Later.** That error came as an ERROR with a ReadyForQuery ahead of the close, so a client took its connection for usable. It is now FATAL, and nothing
follows it. See [endings](../endings.md).
