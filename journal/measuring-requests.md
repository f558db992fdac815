# Measuring what passes through

The metrics timed merged rows only. An operator could not tell which application's statements were slow, and finding a blocker took a query in the
database and a search of each node's console.

| Question | Options | Chosen |
|---|---|---|
| Where is the time taken? | Around each message; by sampling states each second; at each change of state | The last. One reading of the clock serves the time in each state and the start of a request. Sampling gives no latency |
| How are labels bounded? | Name all; hash into buckets; name the first 100 pairs | The last, with `(other)` for the rest. A series makes way only after ten minutes without clients, so that its last counts are scraped. Only a client that has logged in can open one |
| Who blocks whom? | Watch all the time; ask when `SHOW CLIENTS` runs | The last, and only for statements older than 0.1 s, since `pg_blocking_pids` takes the lock manager's locks |

`BenchmarkMeasuring` in `internal/session` runs all that was added, with nothing between requests. On a busy machine:

| Request | One core, ns | Three cores on one series, ns of CPU | The node's whole cost, ns |
|---|---|---|---|
| Merged insert: two readings of the clock | 101 | 150 | 35,000 |
| Passed through: three readings, a histogram and a counter | 309 | 1,130 | 70,000 for a prepared select |

That is 0.3 to 0.4%, and 1.6% if three cores do nothing but fight over one histogram. It allocates nothing. The whole costs are earlier figures. No run of the whole
node was made for this, as such runs vary by more than 5%.

`/metrics` asks for no password and used to name no role, so `max-labelled-logins = 0` turns the names off.
