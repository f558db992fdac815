# A merged update ran the code of a DELETE policy

Case: `leak-merged-update-runs-the-code-of-a-delete-policy`. Found by a model testing rows that share a batch.

**How it shows.** A setting made by a falsely `IMMUTABLE` function in the policy stayed on the flush's backend, where updates read it.

**Cause.** A flush locked an update's table by planning a `DELETE`. The planner does not vet that verb's policies.

**Fix.** It plans the statement's own verb.

**Cost.** None.

**Test.** The case.
