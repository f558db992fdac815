# A cancelled health check started an outage

Case: `wrong-cancelled-health-check-starts-an-outage`. Found by a model with the fault campaign.

**How it showed.** Logins got 57P03 while backends were being cancelled.

**Cause.** Any error of a check, or of the node's own login, was an outage.

**Fix.** Both are repeated after a cancel, and so is each query that inspects a new backend.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
