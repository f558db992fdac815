# Waking the node's threads

The rests that were chosen here have [since been removed](where-a-nodes-time-goes.md#a-rows-waits).

## The problem

A row cost a node 38 µs when the server was saturated, and 67 at 70,000 rows/s, where the rows were the same. [Profiles](node-cpu.md) had shown no function of ours above 2%, and a busy test machine showed no difference at all:
there no core ever sleeps. On a quiet one the node switched threads 0.72 times for each row. Each packet woke a thread in Go's poller, which woke a second to look for more work. The dock's loop then started a goroutine for the one request, which woke a third.

## Options

PostgreSQL 18 on 8 quiet cores, three nodes with four cores each, 4,000 clients at 70,000 reference rows/s. The variants of a column took turns every 0.3 or 0.4 s in one run. A cell has the node's µs for a row, and the p99 inside the node in ms.

| Design | First run | Second run | Thread switches a row, in the second |
|---|---|---|---|
| As it was | 66.9, 7.7 | 68.4, 8.7 | 0.72 |
| Two threads; one thread | 57.2, 7.2; 42.6, 18.5 | | |
| The loop sleeps 100 or 300 µs between looks | 63.0, 7.2; 61.9, 6.8 | | |
| A goroutine for each 64 waiting clients, not each 8 | 63.5, 6.8 | | |
| The loop serves a small look itself | 58.4, 6.8 | 60.9, 8.2 | 0.55 |
| That, and it sleeps 200 µs | 49.0, 6.8 | | |
| It rests on a timer, and meanwhile no packet wakes Go's poller | | 59.8, 8.2 | 0.49 |
| **It rests so, and serves a small look itself** | | **54.8, 8.2** | 0.44 |
| That, with rests of half the length | | 57.0, 10.5 | 0.45 |
| That, with a goroutine for each 32 | | 55.9, 8.7 | 0.45 |
| That, on two threads; on one | | 51.1, 11.2; 41.1, 39.1 | 0.31; 0.09 |

The chosen design saves a fifth, with the same median of 4.7 ms: a row would have spent that time waiting for company. Saturated, it changed nothing (41.7 and 41.8 µs; 180,000 and 184,500 rows/s), since a look then finds many requests anyway.
With 256 clients that send back to back it hardly rests: 68,300 and 67,100 rows/s, in a run too short to tell them apart.

- **Threads that follow the load were not built.** One thread is the cheapest by far, but a login, a study or a collection then holds up every row. Two gain 7% more, and already cost some of the tail.
- **Sleeping had been [tried and dropped](client-io.md#the-dock),** and so had serving in the loop. Each gains a tenth by itself, which those runs could not see. A sleep leaves each packet waking Go's poller, so the sockets' set now sits in a second set, in which it can be muted.
  The timer is a descriptor, since Go's own may be a millisecond late and a sleeping thread keeps its processor. The loop hands a large look to the crew, because serving those itself had delayed flushes.
- **A rest is at most a 32nd of the time between a client's requests,** by a mean in which the busiest clients count most. So clients that wait for each reply lose at most about 2%, also beside a slow crowd.

## What failed

The first version lost an event now and then, and its new test hung. We had believed that Linux always rings when a descriptor that is ready is unmuted. It does not if that is still on the set's ready list from before. So the loop looks once more after it has unmuted.

## Drivers that describe before each row

A survey of the forms and protocol modes on busy cores found a row at 37 to 46 µs in all but two. One that describes first took 72, and one that also deallocates 99. Each such request sent its client back to its own goroutine for good.
Now the dock answers a description too: it joins the table's next check, which kicks it. Anything but a passed check goes back to the goroutine, which asks again.

In three alternating pairs of saturated runs on four busy cores, a row took 63, 55 and 71 µs before, and 47, 45 and 56 after. The load generator took 35, 31 and 39, and then 33, 32 and 38.
A `DEALLOCATE` behind each row still keeps its client out of the dock.

## What is left

The target of 25 µs is missed on this host, whose load generator takes 29 µs for a row when saturated and 49 at this rate, though it only writes a request and reads a reply.
