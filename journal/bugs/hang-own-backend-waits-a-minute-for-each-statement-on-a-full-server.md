# An own backend waited a minute for each statement on a full server

Case: `hang-own-backend-waits-a-minute-for-each-statement-on-a-full-server`. Found by a model testing own-backend under faults.

**How it showed.** Each statement took 40 to 70 s.

**Cause.** The barrier waited 10 s for a backend to look with, and 30 or 60 s for one to commit on. Only then did the client's backend stand in.

**Fix.** Both waits end once the server has been found full and the node has no backend of its own. A client whose backend is busy cannot stand in, so its wait for the commit stays.

**Test.** The case.
