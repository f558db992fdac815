# No trigger or call merged beside `pg_trgm` or `intarray`

Case: `wrong-no-trigger-or-call-merges-beside-pg-trgm-or-intarray`. Found by a model trying public reports.

**How it showed.** With either extension installed, every write with a trigger passed through.

**Cause.** Every member of an operator class on built-in types counted as reached by any statement. Only immutable C functions were excused, and these classes have a built-in one and stable ones.

**Fix.** An immutable built-in support function is excused too. An operator in C that is not volatile counts unasked only if it sorts or hashes.

**Cost.** None. A function that has `%`, which `pg_trgm` defines for texts, still passes through.

**Test.** The case.
