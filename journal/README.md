# Journal

Each entry records one design decision or investigation: the problem, what was tried with its numbers, and what went
wrong. Its figures are those of the time; [docs/](../README.md#documentation) describes the product as it is.

## Merging

- [first-version](first-version.md): the first complete build, which later ones are measured against.
- [flush-form](flush-form.md): why a flush is an insert over arrays or a COPY, and how it notices DDL.
- [flush-policy](flush-policy.md): when a batch leaves, and why there is no fixed window.
- [bad-rows](bad-rows.md): finding a bad or blocked row without halving its batch.
- [recent-keys](recent-keys.md): catching retried rows in the proxy, instead of searching an index for every row.
- [hot-keys](hot-keys.md): letting upserts on hot keys use more than one core.
- [large-rows](large-rows.md): giving large rows enough backends, without holding up small ones.
- [database-limits](database-limits.md): what the database waits for, and what stops each load that misses its goal.
- [lifting-literals](lifting-literals.md): turning literal SQL into a form and values, without a parser on every row.
- [exactness](exactness.md): where merging gave wrong answers, and the belief behind each.
- [restless-ddl](restless-ddl.md): getting rows past DDL that never pauses.
- [assumptions](assumptions.md): what merging takes for granted, checked against PostgreSQL's source.

## Sessions, logins and backends

- [sessions](sessions.md): making settings, prepared statements and `lastval()` follow a client.
- [stale-catalog](stale-catalog.md): noticing DDL from elsewhere before its effects can reach another client.
- [own-queries](own-queries.md): what a timeout, a cancel or a lock may do to the proxy's own queries.
- [exact-sessions](exact-sessions.md): wasted sequence values, cached sequences and the hand-over of a `LISTEN`.
- [shared-listeners](shared-listeners.md): one backend for all of a database's listeners.
- [client-io](client-io.md): where the proxy's CPU goes, and how busy clients share a few goroutines.
- [logins](logins.md): letting the database decide a login without a round trip for each.
- [login-storm](login-storm.md): pacing logins so that connected clients do not stall.
- [backend-budget](backend-budget.md): sharing one budget of backends among all uses and roles.
- [long-tail](long-tail.md): a thousand tables and twenty roles, whose rows seldom meet.

## Failures and operation

- [stuck-flushes](stuck-flushes.md): which server settings free the locks of a stuck flush.
- [drivers](drivers.md): testing real drivers, and ending a session so that none resends.
- [balancer](balancer.md): keeping a node's death a reset behind HAProxy.
- [cancel-keys](cancel-keys.md): getting a cancel request to the right node.
- [settings](settings.md): defining each setting once.

## Testing

- [benchmark](benchmark.md): a load generator whose every run is audited.
- [scaling](scaling.md): one audited run from many machines, and what 1,000 of them showed.
- [differential-testing](differential-testing.md): judging merged inserts against lone ones.
- [fault-campaign](fault-campaign.md): checking the promises while nodes, links and the database fail.
- [testing-sessions](testing-sessions.md): finding state that leaks between clients.
- [outside-suites](outside-suites.md): what PostgreSQL's and pgx's own tests found.
- [flaky-tests](flaky-tests.md): failures that came only now and then, how they were provoked, and their causes.
- [changed-tests](changed-tests.md): tests that were changed after they failed, and whether each is still as strict.
- [final-check](final-check.md): a last check of each promise under faults, what it left out, and the earlier checks.
- [design-review](design-review.md): what a reading of the code changed, and what it missed.
