# A refused pipeline that evicted a statement ended its session

Case: `crash-refused-psycopg-pipeline-with-deallocate-ends-session`. Found by a model that tested a neighbouring fix.

**How it showed.** A psycopg 3.2 pipeline got 53300, and its connection was closed.

**Cause.** Its `DEALLOCATE` counted as something on which later requests may rely.

**Fix.** For a statement that a Parse made, they can rely only on the name being free. So the statement stays, and a Parse of its name replaces it.

**Cost.** Such a Parse succeeds where a server would give 42P05.

**Test.** `TestRefusedPipelineThatEvictsAStatementEndsNoSession` in test/sessions, which failed without the fix.
