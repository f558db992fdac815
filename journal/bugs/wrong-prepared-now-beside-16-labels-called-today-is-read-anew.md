# A prepared 'now' beside 16 labels was read anew

Case: wrong-prepared-now-beside-16-labels-called-today-is-read-anew

Found by a model filling the node's bounds.

**How it showed.** A prepared insert with 16 labels called 'today' and one time 'now' got no pin, and each backend read that time anew.

**Cause.** The search for the literals that are times gave up past 16, and that counted as finding none. So did any error but 22007, such as a domain's check or a lock's timeout.

**Fix.** A statement has no time only if the server has shown that for each literal.

**Test.** The case, and `TestSessionIsFollowedPastItsBounds`.
