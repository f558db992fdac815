# A domain's check kept the first tenant behind a helper

Case: `leak-domain-check-keeps-the-first-tenant-behind-a-helper`.

Found by a model testing rights and shared backends.

**How it showed.** A check gave a setting's name to an `IMMUTABLE` getter through a helper in SQL. Every later tenant was checked against the first.

**Cause.** A call counted as never folded if any argument had a variable in it, or if its arguments were not known. A default was followed as if it were part of the body.

**Fix.** It counts so only if an argument is sure to keep the value or a column. Otherwise a getter that varies closes its backend after its client. Defaults are followed where the call stands. See [the rule](../no-plan-outlives-a-change.md).

**Test.** The case, and `TestVerdicts`.
