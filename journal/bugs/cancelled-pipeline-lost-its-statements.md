# A cancelled pipeline left psycopg without its statements

**How it showed.** psycopg cancelled a parked unit in which it prepared a later statement. Each later use of the unit's statements got 26000. No row was harmed.
So did any pipeline that was cancelled while it waited for a backend.

**Cause.** In a pipeline, psycopg counts a statement as prepared once it has sent it. Other refusals end such a session, but a cancel must not. A server is seldom cancelled in
its first Parse, which is brief. In the node, all waiting comes before that Parse.

**Fix.** A refused request keeps each statement that it both prepares and binds under one of psycopg's names. The server parses it at its next use. Other drivers go by the replies, and may prepare the name again, so theirs are dropped.
So is a statement with `'now'` in it, which only a pinned backend can keep.

**Test.** `TestCancelledPipelineKeepsTheStatementsThatItsDriverCountsOn` in test/merging.
