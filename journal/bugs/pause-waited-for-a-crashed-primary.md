# A pause waited for the backends of a crashed primary

Case: `hang-pause-after-primary-crashed`. Found by a model that checked clients' records against the promises.

**How it showed.** After a crash under load, `PAUSE` did not return until a primary answered again, though every statement had had its error.

**Cause.** A lost backend keeps its place until a census misses its process, and a pause waited for that. No census runs without a primary.

**Fix.** During an outage a pause does not wait for such backends. Their clients have been told that the outcome is unknown, so no success can follow.
It does [if only the link may have broken](pause-returned-while-a-statement-ran.md).

**Cost.** None.

**Test.** `TestPauseReturnsWhileThePrimaryIsDown` in test/access.
