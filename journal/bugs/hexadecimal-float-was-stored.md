# A hexadecimal float was stored as a numeric

Case: `wrong-hex-float-is-stored-as-numeric`. Found by a model in an earlier test of 0.1.0.

**How it showed.** `'0x1p-2'::numeric` into a `float8` column stored 0.25, where the server refuses the text.

**Cause.** The cast was skipped, and the text was vetted by Go's reader of floats, which takes more spellings than `numeric` does.

**Fix.** The cast is skipped only for a decimal spelling that both types read alike. Any other row runs alone.

**Cost.** A replay for each such row.

**Test.** "a hexadecimal float is no numeric" in test/merging/testdata/cases/refusals.txt.
