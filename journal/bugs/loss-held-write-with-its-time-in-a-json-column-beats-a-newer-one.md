# A held write with its time in JSON beat a newer one

Case: loss-held-write-with-its-time-in-a-json-column-beats-a-newer-one

Found by a model testing merged writes and the judge of late times.

**How it showed.** An update kept its stamp in a `jsonb` column, and tested it there. After a pause it overwrote a later write.

**Cause.** The fix for event triggers caused it. JSON now kept a time whole, and the judge held that no whole time goes to a column of a type that is neither a time nor text.

**Fix.** That list is turned round: only numbers, `boolean` and `uuid` take none.

**Test.** The case, and `internal/plain/testdata/late.sql`.
