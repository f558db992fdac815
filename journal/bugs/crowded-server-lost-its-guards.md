# A crowded server lost its guards

**How it showed.** With 10% bad rows on one saturated core, 55 to 58% of flushes were rolled back, at 6,000 to 7,500 rows/s and 1.7 IDs a row.

**Cause.** Guards are suspended if they cost far more than their rows. The node timed their round trip, which on a crowded server is mostly a wait for the processor. Without guards the server grew more crowded.

**Fix.** The server reads its clock before and after the guards. A guard that is cheap seldom loses the processor in between, and it takes eight slow flushes in a row to suspend one.
Six runs then gave 12,000 to 19,000 rows/s with no flush rolled back, on a busy machine.

**Cost.** Two small statements in a first round trip that has guards.

**Test.** `TestGuardsOutlastSlowRoundTrips` in test/faults, seen to fail without the fix.
