# A user's own now() was replaced by the clock

Cases: `wrong-users-own-now-is-replaced-by-the-real-time`, `wrong-own-now-function-is-replaced-by-the-clock`. Found by a model testing merged inserts.

**How it shows.** With a `now()` ahead of `pg_catalog` in the path, merged rows stored the real time. A `nextval` of the user's fared the same.

**Cause.** The planner finds these calls by their spelling, and had come to accept any user's function that only computes.

**Fix.** A statement passes through if one of those names may stand for a function that is not built in.

**Cost.** Such statements do not merge.

**Test.** The cases, and `namesakes.txt` in `TestCases`.
