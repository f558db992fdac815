# A slow study timed a row out

**Found by:** a model reading the code, while it looked for the cause of a failed CI run.

**How it showed.** A client with a `statement_timeout` under a second got 57014 for the first insert of a form, if the study of that form took
longer, as on a table with many partitions. Alone the insert would have taken a millisecond.

**Cause.** A row waits up to a second for its study, and that time counted against its timeout even while nothing was locked.

**Fix.** If the timeout passes while the server is at work on the study, the row runs alone, with its whole timeout. While the table is locked
it still times out, as it would directly.

**Cost.** Such a row can take up to twice its timeout.

**Test.** `TestSlowStudyTimesOutNoRow`.
