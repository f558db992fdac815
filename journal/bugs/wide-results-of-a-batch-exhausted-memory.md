# Wide results of a batch exhausted memory

Case: `crash-merged-updates-returning-wide-rows-exhaust-memory`. Found by a model testing under stress.

**How it showed.** 800 clients each updated a row of 40 columns of 60 KB with `RETURNING *`, and a cap of 300 MB killed the node.

**Cause.** The bound of 64 KB was for each column, and a batch was cut only by its parameters.

**Fix.** The server tests the row's sum. A value that the client has sent counts from its ninth mention. A row weighs in its batch as much as its form's last result, if that is more than its parameters.

**Cost.** Rows that return over 64 KB in all run alone. Those of 60 KB go 17 to a batch.

That left [a flush's unforeseen replies](flush-held-unforeseen-replies.md).

**Tests.** `TestRowThatIsWideOnlyInAllRunsAlone` and `TestBatchIsCutByItsResults`.
