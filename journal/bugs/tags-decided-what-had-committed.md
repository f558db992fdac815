# Tags decided whether anything had committed

Cases: `loss-function-call-behind-a-rollback-gets-no-barrier`, `loss-write-of-a-domain-check-at-bind-gets-no-barrier`. Found by a model following leads.

**How it showed.** Under `synchronous_commit = off`, a crash lost what a FunctionCall had written behind an unsynced `ROLLBACK`, and what a domain's check had written during a Parse, a Bind or a `PREPARE`.

**Cause.** Only some command tags counted as work, and the tag `ROLLBACK` set a flag that only another tag cleared. These messages have no tag.

**Fix.** Every reply but CloseComplete counts as work. A rollback or an error sets aside what came before it, and nothing that follows. Only a transaction with no query and no name in it,
such as a `SET`, is spared the question, and `ALTER SYSTEM`, by which an operator ends the wait for a lost standby. Tags still say where a transaction has ended, and a count of 0 still adds a barrier.

**Cost.** Where the level is low or the check has failed, `PREPARE`, `LOCK`, `VACUUM` and a Parse with a bracket in a string need a look at the server.

**Test.** `TestGapInTheProofCostsNoRow`.
