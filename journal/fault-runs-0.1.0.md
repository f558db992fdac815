# Fault runs up to 0.1.0

These runs are the evidence that 0.1.0 kept its promises under faults. They were made on the builds that they name, or on
builds shortly before 91fca2a, and say nothing about the flush that replaced that one.

## The campaign

The longest run of `carpoolbench faults` was three campaigns side by side on 22 cores, two on PostgreSQL 18 and one on 15, each with
`--rows 34000000 --faults 170`:

| Faults | Of them, left a sent flush uncertain | Rows acknowledged | Uncertain | Of them, stored | Broken promises |
|---|---|---|---|---|---|
| 1,274 | 681 | 113,609,907 | 593,836 | 153,786 | 0 |

Everything ran on one machine, and a crash was an immediate shutdown.

`carpoolbench faults node-loss` kills one of three nodes at a fixed 70,000 rows/s. In six runs on 32-core virtual machines,
the other nodes' clients saw no error, and the killed node's 1,334 clients were all inserting again within 250 ms. In four,
p99 was 16 to 21 ms before the kill, 21 to 51 ms in the first half second and 14 to 20 ms in the next; three of those had
later half seconds at or above 25 ms, up to 114. The other two, each the first run on a new machine, had a p99 of 65 to
135 ms before and after.

## Power loss

```sh
sudo bin/carpoolbench faults power-loss --bad 0.01 --form nokey --async-clients
```

This puts the database on an ext4 file system in a file, and loads it through three nodes. Ten times it stops the server at
once, stops the file system without writing its cache or journal, and starts both again. It needs root and a loop device.
It does not test a disk that lies about its own cache.

| Runs of build 52501ad | Cuts | Rows acknowledged | Lost | Audit |
|---|---|---|---|---|
| Seven: PostgreSQL 15 and 18, 1 to 4,000 clients, four forms. Six had `synchronous_commit=off`, in the server or in the clients | 70 | 3,679,567 | 0 | Clean |
| Control: no nodes, and clients with `synchronous_commit=off` (`--proxies 0 --clients 64 --async-clients`) | 2 | 74,604 | 2,922 | Fails, as it must |
| Control: `--pg-setting fsync=off` | 1 | 107,302 | 103,334 | Fails, as it must |

Build 142ae2a also ran on separate virtual machines that were made to lose their processes and unsynced writes, audited by
`carpoolbench fleet`. The primary lost power five times, twice with `synchronous_commit=off`, and a node once. All 7,829,563 acknowledged
rows were there exactly once. With `fsync=off`, one cut lost 132,015.

## Locks of a stuck node

`TestStuckFlushReleasesItsLocks` measured how long a stuck flush kept a key locked, on 15 and 18.

| The node | The flush | PostgreSQL 17 and newer | Older |
|---|---|---|---|
| Is cut off, or its machine dies | Is half sent | 5 s | 10 s |
| Is paused | Is half sent | 5 s | **Until the node resumes or is killed** |
| Either | Has an unread reply | 11 s | 11 s |

