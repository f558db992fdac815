# A foreign key from time to timetz was tested in UTC

Case: loss-foreign-key-from-time-to-timetz-is-tested-in-utc

Found by a model reading the code against PostgreSQL's source.

**How it showed.** A foreign key from a time to a timetz was tested in UTC, so a merged insert stored a row that alone is refused.

**Cause.** A key counted as alike if its operators were. But where two types have no operator the server uses the parent's and casts the value, and that cast reads the zone.

**Fix.** A key is alike only if each pair of columns has one type, or two numbers or two strings. The obstacle for partitions' own keys has the same test.

**Test.** The case, and the suite of `test/merging`.
