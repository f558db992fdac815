# Each client read all tables' definitions

Case: `crash-clients-each-read-a-large-catalog-and-exhaust-memory`. Found by a model testing under stress.

**How it showed.** Twenty clients called a function with `%I` in a database of 8,000 tables, and the node outgrew 400 MB.

**Cause.** Sessions stop waiting for another's look-up after 200 ms, so just the costly ones were repeated.

**Fix.** Patterns are read by one session at a time, and the next reads only what is still missing. The 200 ms stay for all else, or one stuck backend would stop every look-up.

**Cost.** A stuck read of a pattern holds up other such reads in its database.

**Test.** The case.
