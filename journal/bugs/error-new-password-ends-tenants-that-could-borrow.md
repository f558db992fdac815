# Tenants' turns evicted the last backend that could be lent

Case: `error-new-password-ends-tenants-that-could-borrow`. Found by a model testing changes to the pool.

**How it showed.** After a change of password, most of 40 busy tenants on 12 backends were ended with 28P01, though they sent only single reads.

**Cause.** Such reads [had ceased to borrow](../borrowing-without-refusals.md), so nothing kept a backend without startup parameters in use. Transactions had always evicted it.

**Fix.** No turn takes a password's last such backend, while its login has three others and one of those is idle, opening, or was leased in the last 2 s. That costs such a login one place.

**Test.** The case, which needs a crowd and is in `timed`, and `TestTurnsLeaveAPasswordOneBackendToLend`.
