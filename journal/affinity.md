# A client gets its last backend back

The pool gave out the backend that was freed last, so even a few clients changed backends at nearly every lease. A backend that meets another client must first look whether its plans and statements may serve that one.

| Option | Verdict |
|---|---|
| A pin that yields when another needs it | Not built. An earlier form of that cost some twenty bugs |
| Prefer the client's last backend, whoever has had it since | It gains nothing once another has, and with many clients it would keep every backend in use |
| **Prefer it only while no other has had it** | Chosen. Nobody waits for it. With more clients than backends it seldom applies, and the pool shrinks as before |
| Open a backend for each client while they fit | Not built: growth is [paced](busy-backends.md) for good reasons. But where they fit already, a client without its own takes the one that has been idle longest |

`carpoolbench pgbench` with 24 clients, two cores for the server, on a busy machine, in turn:

| µs for each | Off | On |
|---|---|---|
| TPC-B: the server; the node | 973, 1,023; 446, 468 | 848, 878; 410, 403 |
| A call, which preferred its backend already | 355, 365; 110, 115 | 313, 361; 105, 110 |

With it on, a test of a leak could pass because its clients never meet. So the suites run with it off, but for the drivers and for merging on 16 and 17.
That left the default without any test of sessions. Their short tests now run once more with it on, on one server, for about 2% of CI's processor time, and the race detector's campaign has it on.
Turning it on for one of the four servers of the known cases would have cost nothing, but some leaks show on one release only.

## What taking a backend costs

We looked for the 4% of the node's CPU that [the restructuring](cost-of-the-owners.md) was thought to have cost here. In a profile of inserts in transactions, acquiring took 2.5% and releasing 2.2%, of which 0.7 was the system call that tests an idle backend.
By itself the pair takes 1.0 µs, a fifth of that for the clock and no other part over a tenth. Sending took 44%. So there is under 1% to win in the pool, and nothing was changed.
