# A bound on the flushes of all nodes

## The question for separate machines

Written before they were started. One 32-core machine cannot hold the target's 40,000 clients, since a process there may have 20,000 open files.
Its nodes share 12 cores, its standby shares the load's, and it has no network. With 16,000 clients, sixteen nodes now work off a backlog there, and
a hundred barely do.

Does the bound hold with 40,000 clients, when a flush also spends milliseconds in the network and at a standby, which the wait events do not show? And
how far is the p99 above the network's own? The smallest cluster for that has a primary, a standby, a machine for each of 16 nodes, and ten for the load.

The first such run never left its cold start, and showed a slow state that one machine had hidden (below). The machines were given back. The question for a
second visit, with that mended and a load that rises gradually, is the same.
