# A look-up in a table that the proof refuses made the planner panic

Case: `crash-look-up-in-a-table-that-the-proof-refuses`. Found by a model testing wider merging.

**How it shows.** Each study of such an insert logged a stack, and `explain` failed.

**Cause.** The planner looked for the table among those that the proof had reached, of which there were none.

**Fix.** It keeps the facts that it has vetted.

**Cost.** None.

**Test.** The case.
