# Writes under the usual audit trigger got 40001

Case: error-plain-writes-under-the-wikis-audit-trigger-are-refused-as-late

Found by a model testing real clients and schemas.

**How it showed.** A trigger filled a variable of the type of its log, and inserted that. Held writes were refused as late. 0.4.0 served them.

**Cause.** The judge of late times caused it. It took the table's name in the declaration for a look for duplicates.

**Fix.** A declaration names no table, unless it has a value or is a cursor.

**Test.** The case, and `internal/plain/testdata/late.sql`.
