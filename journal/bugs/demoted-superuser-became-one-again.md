# A demoted superuser logged in and became one again

Case: `leak-demoted-superuser-logs-in-and-becomes-one-again`. Found by a model following leads.

**How it showed.** On 15 and 16, a login just after `NOSUPERUSER` ran `SET SESSION AUTHORIZATION postgres`.

**Cause.** Those versions go by what the role was when the backend started, and the remembered trial led to backends from before.

**Fix.** The stamp has `rolsuper`.

**Test.** `TestRandomChangesOfARoleReachItsNextLogin` in test/access, and the case.
