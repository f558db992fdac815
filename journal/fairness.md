# A quiet client beside a flood

**Problem.** One table's, tenant's or role's flood should leave a quiet one's p99 within twice its own. `carpoolbench tenancy flood-table` showed 13 to 32 times.

## Where the time went

A quiet table already had its own queue, and a flood may take only three quarters of the flush backends. We timed the quiet rows inside the node, on a machine with a load of 70.

| Quiet rows beside 2,000 flooding clients, µs | Parked: p50, p90, p99 | In their flush | Until their session wakes |
|---|---|---|---|
| Before | 35, 3,488, 7,326 | 851, 2,976, 6,417 | 11, 55, 475 |
| With quiet queues | 17, 35, 209 | 347, 757, 3,637 | 6, 13, 113 |

The node's whole work sets how long every row may wait for company, and its quota how long every flight waits for its turn. So the flood made the quiet rows wait, though they were a thousandth of the load.

## The rule

A queue is quiet if a flush for each of its rows would keep it under a tenth of an even part of the node's work. Its rows then leave at once, and its flights need no turn.
All quiet queues together so add a tenth at most, and a lone queue or equal ones are never quiet.

In the model of `batch`, a quiet queue's p99 is 1.45 ms alone. Beside 300,000 rows a second it was 10.1 ms, and is 1.75.
With 2, 4, 12 or 100 queues under Zipf's law the model's server did the same work as before, within 2%.
