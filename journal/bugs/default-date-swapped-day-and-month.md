# A default's day and month changed places

Case: `wrong-default-date-swaps-day-and-month`. Found by a model testing merged inserts.

**How it shows.** Under `DateStyle = 'German, MDY'`, a default of 1 February was stored as 2 January.

**Cause.** The default was printed in the client's style, which does not read back as the same date.

**Fix.** Definitions are printed under `ISO`.

**Cost.** None.

**Test.** The case.
