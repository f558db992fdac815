# Open: `lock_timeout` ends few waits for a locked table

Case: `hang-lock-timeout-ends-few-waits-for-a-locked-table`. Found by a model testing merging.

**How it shows.** A table is locked for 5 s. Of 150 inserts with a `lock_timeout` of 1 s, 75 get 55P03, and the others wait and are stored. A lone one gets its error after 2 s.

**Cause.** `flight.outwait` replays a row whose `lock_timeout` has passed, so that the error is the server's. The replay waits for the whole timeout again, and a table's replays share a few backends.

**No fix has been tried.** The node could answer 55P03 itself, but the server's error has a position or context that depends on the client's own statement. A replay with only
the rest of the timeout would keep those, and needs a change to how sessions run replays.
