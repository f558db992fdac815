# RETURNING read a value with another statement's type

Case: `wrong-returning-is-computed-with-another-statements-parameter-type`. Found by a model testing the core.

**How it showed.** After one client's `RETURNING country = 'U '` on a `char(2)`, another's `RETURNING first = 'Ada '` on a `text` was true for `'Ada'`.

**Cause.** Forms shared a shape if their arrays had the same types. `text`, `varchar` and `char` all travel as `text[]`, and the first form's types then served all.

**Fix.** The shape's key has each value's own type.

**Cost.** None.

**Test.** `TestCases`, "parameters of RETURNING that differ only in the type", in test/merging.
