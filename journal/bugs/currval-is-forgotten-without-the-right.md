# `currval()` was forgotten after a draw without the right

**Partly open.** Case: `wrong-currval-is-forgotten-after-a-draw-without-the-right`. Found by a model that checked the manual's stated limits.

**How it showed.** A client inserted under a role that may not read the identity's sequence. Back in its own role, it got 55000.
So did one whose login has none of its local role's rights, as PostgREST's has not.

**Cause.** The value was read back under the role that the transaction ended in.

**Fix.** What that role may not read is asked for again as the login, and as each of the last four roles that the session has taken.
That also keeps a sweep from forgetting an older value only because the present role may not read it.

**Cost.** Up to five more probes for a transaction that leaves such a value, and only for a client that has taken a role.

**Test.** The case, `TestValueThatOnlyALocalRoleMayReadFollowsItsClient`, and "a value that only the login may read" in sequences.txt.

**Open.** A merged insert: `wrong-currval-is-forgotten-after-a-merged-draw-without-the-right`. A flush has the role, and draws for many rows before anything else can run.

A random comparison of sequences and roles with a direct connection, of some 300 sessions, found no wrong value. It left 55000 in two more forms: only a role that the session takes *later* may read the value,
or a pinned client takes that role in the very Query that asks.

| Way | Why not |
|---|---|
| Such inserts pass through | An identity needs no grant, so that is the usual state of a role that was only granted its tables. None of its inserts would merge |
| Return the identity's column in place of `currval` | Not built. It needs `SELECT` on the table, no policy, no trigger and no conflict clause, in each of a flush's encodings. It is left to try, for that part |
