# Keys were compared by code that nobody had vetted

No case. A model that read the code named it as a lead, and we reproduced it.

**How it showed.** An exclusion constraint with a user's operator lost that operator's notices. A unique index whose operator class reads a custom setting ran without the client's value.

**Cause.** A study vets the functions in expressions. Those of operator classes and of a constraint's operators appear in none.

**Fix.** A table passes through if one of those is neither built in nor written in C.

**Cost.** Such tables do not merge. Those of `btree_gist`, `citext` and their like are written in C.

**Test.** `TestCases`, the last two of `refusals.txt`, in test/merging.
