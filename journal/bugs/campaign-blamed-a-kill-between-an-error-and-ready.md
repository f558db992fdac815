# The fault campaign blamed a node that was killed between an error and its ReadyForQuery

**Found by:** CI, once, in `TestShortCampaignWithUnits` on PostgreSQL 15.

**How it showed:** One attempt of 65,386 was "uncertain with error 23514, sent alone" when its node was killed, and the judge called that unexplained. The audit was clean.

**Cause:** The test was wrong. The row had failed its check, its client had the error, and the node died before `ReadyForQuery` (or, in a transaction, before the answer to `ROLLBACK`). The judge let a kill explain only an attempt with no error at all. A server flushes each error at once (`send_message_to_frontend`) and sends `ReadyForQuery` after the abort, so a direct client meets the same. No change of the node could close the gap before a `ROLLBACK`.

**Fix:** A kill of the attempt's own node explains it, and the attempt then counts as failed. So the audit demands that the error is the row's own and that the row is not stored, which it does not for an uncertain one. No limit, timing, workload or seed changed.

**Test:** Four rows of `TestJudge`. "killed after its own error" fails without the fix.

**Checked** by a model that did not write the change. The old judge was wrong: the client records the code, and stays uncertain, when its read fails ahead of `ReadyForQuery`, and any kill can do that.
The new one is as strict. It excuses only a row's error, on the killed node and at that time, and not a class that blames the service. The audit then holds the attempt to all that it demands of a
failed one: the expected code, no stored row, and a key that was taken.
