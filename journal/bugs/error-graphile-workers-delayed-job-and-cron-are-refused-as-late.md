# graphile-worker's delayed jobs got 40001

Case: error-graphile-workers-delayed-job-and-cron-are-refused-as-late

Found by a model testing real clients and schemas.

**How it showed.** In a crowd or a pause, `add_job(.., run_at := now() + ..)` and the cron statement were refused as late. 0.4.0 served them.

**Cause.** The judge of late times caused it. `add_job` packs its arguments into a row, whose fields the judge did not follow. So the clock could be in any name, and an alias in `FROM` counted as a cast that rounds it.

**Fix.** A row of a known type gives each field its own way. An alias is no cast, and one behind a built-in function stands only for its arguments. With the real schemas of 0.16 and 0.17, six such statements now pass a pause, and a job whose key is made of seconds is still refused.

**Test.** The case, and `internal/plain/testdata/late.sql`.
