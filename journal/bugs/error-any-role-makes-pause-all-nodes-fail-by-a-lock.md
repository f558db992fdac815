# Any role could make the order fail by a lock

Case: `error-any-role-makes-pause-all-nodes-fail-by-a-lock`. Found by a model testing rights and shared backends.

**How it showed.** It took the advisory lock by which nodes say that they have obeyed.

**Cause.** The key was public before the nodes took it.

**Fix.** Only its second half counts. If the usual key is taken, a node draws the first half.

**Test.** The case.
