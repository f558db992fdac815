# A time with all six digits counted as rounded

Found by a model whose mutation test changed the 6 without any effect. It has no case.

**How it showed.** A held write that put `current_timestamp(6)` or `now()::timestamptz(6)` in a key could get 40001, though a late time does it no harm.

**Cause.** The precision was compared by a test that matches only keywords and operators, and never a number.

**Fix.** The number's text is compared.

**Test.** Five lines of `internal/plain/testdata/late.sql`, three of which must stay late.
