# A mapped client wrote after its membership was revoked

Case: `leak-mapped-client-writes-after-its-membership-is-revoked`. Found by a model trying suspected losses.

**How it showed.** Inserts that were sent after the `REVOKE`, in an open transaction or by a pinned client, were stored.

**Cause.** Memberships were read only ahead of a lease, and twice a second.

**Fix.** They are also read ahead of each request of a mapped client, by a query that all who ask together share. That covers a row which joins a vetted flush too. It costs each such request a round trip, and those clients stay out of the dock. A transaction is ended if the query fails.

**Test.** The case.
