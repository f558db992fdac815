# Late update whose guard subtracts its time beats a newer one

Case: loss-late-update-whose-guard-subtracts-its-time-beats-a-newer-one

Found by a model trying suspected losses.

**How it showed.** Clients send UPDATE .. SET at = now() WHERE now() - at > interval '0', while a migration holds the table. 1.5 s later another client writes a newer state. Directly each update has the time at which it came, so the newer state stays. Through a node the held updates get a late time, pass their guard, and overwrite the newer state. All get success, and none gets 40001. The same holds for age(now(), at) > '0', now() BETWEEN at AND 'infinity', tstzrange(at, NULL) @> now() and timestamptz_lt(at, now()), merged or in a transaction; and for greatest(at, now()) = now() in a transaction.

**Cause.** ordersIn (internal/plain) and row.isGuarded in internal/plain/late.go see only < and >, and drop a side with + or -. comparedTimes in internal/merge/plan/arrival.go misses these spellings too, so the merged row has its flush's time.

**Fix.** Any condition with the clock and a stamped column is a guard, unless it has one of three harmless shapes. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/timed/loss-late-update-whose-guard-subtracts-its-time-beats-a-newer-one.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
