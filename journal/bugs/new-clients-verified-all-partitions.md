# Each new client verified thousands of partitions

Found by a model testing large schemas. Its case was lost, and the bug was reproduced from the description.

**How it showed.** A trigger on 3,000 partitions had a `%TYPE` variable. A new client's first statement took 73 to 79 ms, in look-ups that a database's clients make one at a time.

**Cause.** What a backend keeps is verified for each new client. That took the whole proof of the statement, and so the table with all its partitions.

**Fix.** It leaves out the relations that are only read and written. The same client now takes 8 to 12 ms, and 41 directly (one run of 60 each, on a busy machine). DDL on such a table no longer closes the backend either.

**Cost.** None. A variable that takes its type from the partitioned table itself still has that verified.

**Test.** `TestBackendKeepsNothingOfATableThatIsOnlyWritten`.
