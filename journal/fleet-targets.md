# The targets for a whole site

They are set for 70,000 rows/s from 40,000 clients, with TLS, 1% bad rows and 2% reads and transactions.

## The question for separate machines

Written before they were started. The 32-core machine holds a hundred nodes only at two thirds of that rate, and its load generator is late when a node's clients all move. What does the final build do at the full size?
And how much of the tail with a standby is the standby's own, across a real network? A direct client's commits are now timed beside each run. The cluster is the last one again, the smallest that has held this load on sixteen machines.
