# A declared type outlived the right to its schema

Case: `leak-declared-type-outlives-a-revoked-schema`. Found by the model that fixed [kept plans](call-took-anothers-plan-of-a-branch.md).

**How it showed.** A new client ran a trigger whose variable has the type of a column in a schema that its role had lost.

**Cause.** The server tests that right only when it compiles the function, which another client had done.

**Fix.** Whenever a backend's kept types are verified for a client, the node also asks which of their schemas are withheld from the roles that have run there. If any is, and that answer is newer than the backend's types, the backend is closed. Other grants close none.

**Cost.** One more query for a client's first call on such a backend. Where a schema is always withheld, as behind `SECURITY DEFINER`, the first backends are closed once. Not measured.

**Test.** The case.
