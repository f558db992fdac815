# A lock's holder and its waiters fill a role's limit

**Found by:** a model that read the late fixes (`hang-blocked-rows-and-their-locks-holder-fill-a-roles-limit`).

**How it showed:** Under `max-role-backends = 8`, blocked rows took seven places and their lock's holder the eighth. An insert into another table waited.

Another model found the same with a listener in the holder's place (`hang-blocked-rows-and-a-listener-fill-a-roles-limit-and-stop-all-its-tables`, which the unit test stands for).

**Cause:** Waiters leave one place beside the pins, and open transactions are not counted.

**Fix:** They also leave a place beside each client's lease that is older than the row's request, listeners' included. The holder's is always older. Counting all leases would have left a busy role one waiter,
and counting only those over 0.1 s would miss a young holder.

**Cost:** Under such a limit fewer rows wait in the server, and more in the node. One may always wait, so a limit of two can still be filled.

**Tests:** The case, and `TestWaitersLeaveAPlaceBesideOpenTransactions`.
