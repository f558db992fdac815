# A channel's name was taken for a local time

**How it showed.** With a notifying trigger and 1% bad rows, 45% of the flushes rolled back, and a row cost the server over 250 µs.

**The cause.** The channel was `carpoolbench.history_0`. The proof takes a string with a digit for a possible local time, which a plan would hold. So the backend dropped its plans whenever
the next row had another `TimeZone`, and such rows had no guards. The debug log gave it away: hundreds of rollbacks, each "remedied" by a guard that never ran. Our first guess had been the commit's lock.

**The fix.** The first argument of `pg_notify` is text. A trigger that does have such a string now keeps its guards, which call no trigger, and its rows are sorted by zone.
