# A new listener was ended with 08001

Case: `error-new-listener-is-ended-with-08001`. Found by a model checking a record of clients under faults.

**How it showed.** The client read that code as the answer to its next request.

**Cause.** The ending kept the code of the hub's refusal.

**Fix.** A session whose state is lost gets 08006 in its place.

**Test.** The case.
