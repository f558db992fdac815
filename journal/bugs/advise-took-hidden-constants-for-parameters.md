# `advise` took hidden constants for parameters

**Found by:** a model testing the operator's tools (`tool-advise-says-no-gain-for-inserts-that-call-nextval`).

**How it showed:** `advise` said that there was no gain for an insert with `nextval('s')`, which merges. So it did for `current_setting('app.x')`, and a conflict target with a constant.

**Cause:** pg_stat_statements stores constants as parameters, and the planner needs a constant in some places.

**Fix:** A cause counts only if it remains when each parameter is spelled as a constant. A write with no such cause is not judged. The places are not listed.

**Test:** That case.
