# Client outlives its row if pause follows the crash

Case: wrong-client-outlives-its-row-if-pause-follows-the-crash

Found by a model testing the operator's tools.

**How it showed.** A client stays connected across the loss of its confirmed row, because the operator sends PAUSE between the crash and the promotion.

**Cause.** Any failover in a pause passed for a planned one, if the successor's log ended where the last health check saw the primary's. That check could be older than the last reply.

**Fix.** A switchover is excused only if the primary has answered a check that began after the pause took hold.

**Test.** The case.
