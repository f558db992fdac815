# A prepared literal kept its zone once after ALTER COLUMN

Case: loss-prepared-literal-keeps-its-zone-once-after-a-column-is-altered

Found by a model testing merged writes.

**How it showed.** A client prepares an insert with a local time, and changes its zone. After ALTER COLUMN from elsewhere, the next row still had the old reading.

**Cause.** The look at whether the server would have ended the plan read only the table's rows in `pg_class` and `pg_index`.

**Fix.** It also reads the columns, defaults, constraints, triggers, policies and rules.

**Test.** The case, and the scripts of `test/sessions`.
