# Where the time goes at full size

The full size is 70,000 statements a second from 40,000 clients, with TLS, SCRAM, 1% bad rows, 1% reads and transactions, and a synchronous standby, for 70 s over a checkpoint.

## One machine first

Four load processes, three nodes, the primary and its standby shared 32 cores with test suites. The rate was held and the audit was clean, but the median was 0.5 s, and the load itself sent 0.2 s late.
That says nothing of the nodes.

## The question for separate machines

Written before they were started. With a real network between clients, nodes, primary and standby, how far is a request from the least time that its three round trips need, and who is busy or waiting meanwhile?
What do a killed node and a failover cost at that peak? Loopback hides the packets, which we expect to be most of a node's work, and on one machine the roles take each other's cores.
The smallest cluster that answers it has 8 cores each for the primary and its standby, three nodes of 8 cores, thirteen more of 3, and eight load machines of 4.
