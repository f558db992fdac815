# `NEW` took another type, and its text passed for an integer

Case: `leak-trigger-that-assigns-new-splices-text-as-an-integer`. Found by a model testing the fixes of the proof.

**How it showed.** A trigger read another table's row into `NEW`, and ran one of its fields as SQL, unproved. Our fix for routing by a number had caused that.

**Cause.** `NEW` is a record, and the proof gave it its table's integers for good.

**Fix.** They count only while nothing may have been assigned to `NEW` or `OLD`.

**Cost.** A trigger that sets a field and then routes by a number makes an owner, as it did before.

**Test.** The case.
