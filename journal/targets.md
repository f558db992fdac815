# The targets of 0.4.0, and what was built for each

[The manual](../docs/performance.md) has the final build's three runs for each. A design is listed here only if it was built, and measured on that load. One that lost is in italics.
*Missed* means that two or more such designs fell short, and that the linked entry has the profile and the limit. *Open* means missed or unmeasured without that.

## The main job

| Target | State | Designs | What stops it |
|---|---|---|---|
| 6 times direct for 70 s over a checkpoint, with a p99 of 25 ms | Missed in one run | [Flushes priced for the whole node](held-rate.md#before-and-after-batches-were-priced-for-the-whole-node); [look-ups on a warm backend](disturbances.md#analyze); [*no reaction to a stall*, and the server's settings](tail-of-a-checkpoint.md#a-checkpoint); [no convoy for a lone read, and *no hurry after a brief lock*](six-times-direct.md#two-designs) | It [takes 80% of the server](held-rate.md#the-limit), so a backlog drains slowly. [Ready-made `COPY`](held-rate.md#what-the-server-alone-can-hold) holds it on two loads of five |
| 0.8 of bulk `COPY` | Missed | [One statement for a table](one-statement-a-table.md#what-each-gains); [*one round trip with claims*](one-statement-a-table.md#one-round-trip-with-claims); [*marks and floors on the node*](duplicates-on-the-node.md) | [Duplicates, bad rows and other work](one-statement-a-table.md#the-limit) cost as much as the `COPY` |
| 0.7 of the rate with 5% transactions | Missed | [A cheaper lease](cheaper-lease.md#designs). [Words first, *the check ahead of the commit*, *kept unnamed writes*](slower-transactions.md#designs), by CPU on four cores | [The client's own transaction](cheaper-lease.md#what-stands-in-the-way) costs more than that allows |
| A mixed application: 2 times direct | Missed | [Triggers for all zones, solo rows, *a statement for one row*, *no table apart*](mixed-application.md#what-was-built); [one look for many tables](shared-queue.md) | [A quiet table's few rows and a cold lease](mixed-application.md#at-full-size) each cost what a direct statement does |
| Its warm-up: 2 s | Missed | [Cheaper studies](studies-at-scale.md); [*a smaller budget*, and *fewer queues*](mixed-application.md#warming-up) | [First uses](mixed-application.md#warming-up) take eight cores 2.4 s |
| The workers: 3.5 times direct | Missed | [*The check ahead of the commit*, and *kept unnamed writes*](slower-transactions.md#the-workers) | [Each task's last transaction](slower-transactions.md#the-workers) bounds it at about 3 |
| A p99 of 5 ms at 70,000 rows/s | Missed | [*Less patience, and cheaper flushes*](tail-of-a-checkpoint.md#a-p99-of-5-ms-at-70000-rowss-missed); [a dock without rests](where-a-nodes-time-goes.md#a-rows-waits) | [The flush itself](where-a-nodes-time-goes.md#a-rows-waits) is three quarters of the slowest rows' time |
| A cold start: 100 ms | Missed | [Paced backends, and *a window on flushes*](held-rate.md#cold-start); [*guards from the first bad row*](disturbances.md#cold-start) | [A login, a study and the first flush](disturbances.md#cold-start) take 60 to 100 ms in a row |
| An `ANALYZE`: 100 ms | Met | [Look-ups on a warm backend](disturbances.md#analyze) | |
| A partition's DDL: 100 ms | Met beside 8, and missed beside 400 | [*Rows that run alone*, and rows that wait for the study](cliffs.md#what-is-left), on 400 partitions when saturated | [Four steps in a row](disturbances.md#a-large-tables-analyze-and-a-new-partition) each read all partitions |
| 25 µs of a node for a row | Missed | [Quiet system calls, errands in the dock, *profile-guided compilation*](where-a-nodes-time-goes.md#a-rows-cpu); [prefetching by loads, and *by instruction*](prefetching.md) | [The kernel and the flush](where-a-nodes-time-goes.md#a-rows-cpu) are over it by themselves |
| No load is slower merged | Missed for 2 to 8 clients; not timed on the final build | [No offsets for a lone row; *a shared test of the sequence*](forms-by-modes.md) | [A flush of one row](forms-by-modes.md) has twice the statements of a lease |

## Fleets

| Target | State | Designs | What stops it |
|---|---|---|---|
| Three zones on 48 nodes: 1.5 times one zone's p99 | Met | [One flush for all zones](one-flush-for-all-zones.md); [lent backends](lent-backends.md) | |
| The same on 100 nodes | Met, once they are warm | Those; [lending at once](lent-backends.md#when-to-lend) | |
| 250 tenants by `SET`: 2 times direct | Missed | [One flush for all paths](one-flush-for-all-zones.md#tenants); [smaller batches, and *lanes*](shared-queue.md#a-row-for-each-table) | [The 3% of requests that lease a backend](shared-queue.md#a-row-for-each-table) are half of the server's time |
| The same by a path at login, within 5 s | Missed | [Lent backends](lent-backends.md#the-gain); [one flush for all paths](one-flush-for-all-zones.md#figures) | The same, and [a look-up behind each first use](lent-backends.md#the-gain) |
| 2,000 tenants or 3,000 tables on a new node: no wait over 2 s, and never below passing through | The wait is met. The rate is missed in the first second | [Facts of many tables at once, one flush at a time, and *passing through after a second*](studies-at-scale.md#thousands-of-like-tenants) | [Each table's facts and first plans](studies-at-scale.md#thousands-of-like-tenants) come ahead of its first row |
| 50 like roles with the map: 0.8 of one role | Met | [The map](role-map.md) | |
| Without it: PgBouncer's rate | Met | [Cheaper backends](new-backends.md); [*passing through*, and *evicting flush backends first*](many-roles.md#what-failed) | |
| 250 to 1,000 roles: PgBouncer's rate, and nobody starves | Missed | [Turns](many-roles.md#what-each-change-gained); [cheaper backends, and *borrowed plans*](many-roles.md#with-cheaper-backends); [a rarer search, and *longer turns*](many-roles.md#at-full-size-the-pools-lock) | [A turn](new-backends.md#where-the-time-went) costs the server three times what PgBouncer's does |
| 10,000 tables beside DDL: 0.6 of direct | Missed | [Witnesses and shared look-ups; loading all schemas](many-tables.md#the-changes) | [Nearly each transaction's table must be verified](many-tables.md#at-full-size-and-the-miss), which bounds it at 0.43 |
| A new node 20 ms from the primary: 0.9 of PgBouncer within 2 s | Missed. The designs were timed only on four cores, where it was met | [A login's questions in one write; a queue for convoys](new-backends.md#what-each-change-gained) | [A new backend](new-backends.md#where-the-time-went) takes nine round trips, where PgBouncer's takes two |
| A new connection for each insert: PgBouncer's rate | Met | [Questions about roles in a line](many-roles.md#questions-about-roles-in-a-line) | |
| The same, 20 ms from the primary | Missed | That; [*a login ahead of its answer*](new-backends.md#a-new-connection-for-each-insert) | [A right login needs a round trip](new-backends.md#a-new-connection-for-each-insert), so the limit is a half |
| The nodes' own cost does not grow with nodes times connections | Met for the look at the locks, in two runs; not timed on the final build | [Rarer polls; one look for all nodes](polls.md) | In an overload each node still counts the wait events |
| A flood leaves a quiet client's p99 within twice its own | Missed | Quiet queues, and *two flushes at most*, for [a table](fairness.md#the-figures-and-the-miss), [a tenant and a role](fairness.md#a-tenants-and-a-roles-flood) | [A direct client](fairness.md#beside-a-direct-client) misses it too |

## Over PgBouncer

| Target | State | Designs | What stops it |
|---|---|---|---|
| Reads by key: 2 | Missed | [Convoys, and kept copies](convoys.md#what-each-step-gained); [a crew that looks for requests, and *a dock that yields*](where-a-nodes-time-goes.md#a-merged-read) | [System calls](where-a-nodes-time-goes.md#a-merged-read) are 60% of the node |
| An API: 2 | Met | [Convoys](convoys.md#at-full-size) | |
| An ORM: 1.2 | Missed in two runs | [Convoys](convoys.md#at-full-size). [Words first, *the check ahead of the commit*, *kept unnamed writes*](slower-transactions.md#designs), by CPU on four cores | [Leases are a third of the node](slower-transactions.md#where-the-nodes-time-goes), and system calls 45% |
| A gateway: 0.8 | Missed | [No reset and no login for a local role](gateway.md); [a guard for each shape](cheaper-lease.md#designs) | [The node's cores](cheaper-lease.md#where-the-time-goes) |
| Prepared reads from 24 clients: 0.9 | Missed | [*Eager convoys*, *earlier docking* and *passing through*](convoys.md#few-clients-pipelines-and-lent-backends) | [The CPU on a read's path](convoys.md#few-clients-pipelines-and-lent-backends) is PgBouncer's whole latency |
| Short transactions, and TPC-B: 0.9 | Missed | [A leaner check](cheaper-lease.md#designs); [words first, and *the check ahead of the commit*](slower-transactions.md#designs) | [The node's cores](cheaper-lease.md#where-the-time-goes) |
| A function that does not merge: 0.8 | Missed | [Shared plans](shared-plans.md#what-it-gained); [a guard for each shape, and *one statement for guard and check*](cheaper-lease.md#designs) | [The guard and the check](cheaper-lease.md#what-the-server-pays-for-a-statement-of-ours); [solo rows](solo-rows.md#where-it-lost) do no better |
| River, graphile-worker, DBOS, kine and GORM: 0.9 | Met for GORM. Missed for River and graphile-worker. **Open** for DBOS and kine | For River and graphile-worker, [words first, and *kept unnamed writes*](slower-transactions.md#designs); for River, [opening a block again](cheaper-lease.md#opening-a-block-again). No two were compared on DBOS or kine | [A look ahead of each lease, the guard and the check](real-applications.md#with-shared-plans) |
