# A reloaded TimeZone was not reported

Case: `loss-reloaded-time-zone-is-not-reported`. Found by a model's earlier test of sessions.

**How it showed.** A client wrote a local time in the zone that it had been told, and it was stored nine hours off.

**Cause.** Only the client that next used each backend was told.

**Fix.** See [login-defaults](../login-defaults.md#reloads).

A node then still learnt of a reload up to half a second late, so an answer could lack the news and the *next* statement be read in another zone than it was written for.
Now each flush also reads `pg_conf_load_time()`, and its rows' clients get the news with their answers. So do pings and a deferred `BEGIN`, which had never brought it.

**Cost.** One more column in each flush. After a reload, answers wait for a look-up of the new values, once for each flush backend that notices.

**What that made worse.** The look-up needs a backend of the client's role. With all of a `CONNECTION LIMIT` in transactions, each ping waited for `backend-wait`, and then
twice (`hang-reload-stalls-answers-that-need-no-backend`, found by a model testing the fix). Now such a client is answered at once and told later, and any wait ends with `statement_timeout`.

It also let an answer report a new `DateStyle` behind a `RETURNING` date in the old one, so that psycopg swapped day and month
(`wrong-returned-date-is-in-the-style-before-a-reload`, found by a model checking changed tests). Behind a row, news of a style or an encoding now waits for the
next statement. `TestReturnedRowIsInTheStyleThatItsAnswerReports` shows that.

**What differs.** A statement that the node answers before it knows counts as having come just before the reload, which is not synchronous on a server either.
Failing the flush that finds a reload was rejected on paper: each backend has its own time of loading, so any reload would send all parked rows through sessions, many times over.

**Test.** `TestFirstAnswerAfterAReloadTellsOfIt`, `TestReloadHoldsUpNoAnswerOfARoleAtItsLimit` and `TestReloadOfTheServerReachesEveryClient` in test/sessions, and `TestServerReloadReachesEveryClientAndItsInserts` in test/access.
