# A dropped mapped role went on writing on a full server

Case: `leak-dropped-mapped-role-goes-on-writing-on-a-full-server`. Found by a model testing role-map under faults.

**How it showed.** With the node's own connection lost, a pinned client wrote for as long as it liked.

**Cause.** Only leases waited for the look at memberships, and a failed poll ended nobody.

**Fix.** Each request waits for that look, and a client that has a backend is ended if it fails.

**Test.** The case.
