# What many nodes cost the server

## The question for separate machines

Written before they were started. On one machine, sixteen nodes have a p99 of three to four times their median once their backends are warm. On separate machines it was
seven to twenty times, even in seconds in which the database was half idle. Is that tail one slow machine's, lost packets', the nodes' collections', or new backends'?
Only those machines show it. The cluster is the one on which it was seen, since the load machines' and the nodes' own lack of cores are among the suspects.
