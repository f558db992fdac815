# A terminated client went on if backends ran short

Case: `wrong-terminated-client-goes-on-if-backends-run-short`. Found by a model testing the fixes of process IDs. One of those caused it, and no release has it.

**How it showed.** `pg_terminate_backend` of a learnt ID gave true. Other clients then took the free backends, and the terminated client's next insert was stored.

**Cause.** A client that gave its kept backend up did not hear it first, and a scrub that fails only closes the backend.

**Fix.** It has the backend answer a Sync first, and takes a loss as it does while it keeps one.

**Cost.** One round trip when such a backend is given up.

**Test.** The case.
