# `pg_trgm` and `intarray` kept all triggers and calls from merging

Case: `wrong-no-trigger-or-call-merges-beside-pg-trgm-or-intarray`. Found by a model trying public reports.

**How it showed.** None of 20 inserts under an audit trigger merged, though no table used the extension.

**Cause.** Any member of an index class on built-in types counted as reachable from every statement, and only immutable functions in C were trusted. These classes use the built-in `btint4cmp`, and stable operators.

**Fix.** A built-in function is trusted like one in C. An operator of a GiST or GIN family that is not built in counts only where it is named.

**Tests.** The case.
