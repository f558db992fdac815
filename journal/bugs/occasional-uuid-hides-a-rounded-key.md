# A UUID that only some rows get hides a rounded key

**Open.** Case: `loss-key-that-gets-a-uuid-only-sometimes-keeps-no-distance`. Found by a model testing rounded keys.

**How it shows.** A key with `NULLS NOT DISTINCT` has whole seconds, and a UUID that a trigger assigns under an `IF`. Of three rows without one that came 2.3 s apart during a `PAUSE`, two got `INSERT 0 0`.

**Cause,** by reading. `isID` accepts a column that starts as NULL and is assigned only IDs. That holds only while NULLs are distinct.

**Tried.** No fix was tried, for lack of time.

**Left to try.** Under such a key, accept only a column that starts as an ID.
