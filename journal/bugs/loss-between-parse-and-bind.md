# A loss between Parse and Bind left psycopg without its statement

Found by a model that traced [unexplained errors under faults](../units-under-faults.md#what-was-found).

**How it showed.** A pipeline got 08001, and its session went on. Each later use of its first statement got 26000. No row was harmed.

**Cause.** In a pipeline, psycopg counts a statement as prepared once it has sent it, so a refusal must end its session. The node knew such a request by a Bind of one of psycopg's names that does not exist.
If the loss was found at that Bind, the name still existed: its unanswered Parse was undone only afterwards. With a synchronous standby, the node often looks at its backend just there.

**Fix.** A statement whose Parse is unanswered counts as missing, so the session ends with FATAL 08006. With a standby and breaking links on 18, 57 of 4,879 requests led to 26000 before, and none of 2,926 after.

**Test.** `TestLossBetweenParseAndBindEndsOnlyASessionThatCountsOnTheStatement` in test/sessions.

**Wrong guess.** Units of several statements were new, and so suspected. Only requests that pass through had the bug.
