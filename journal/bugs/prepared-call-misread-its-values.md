# A prepared CALL misread its values after a migration

**Found by:** a model testing sessions (`loss-prepared-call-misreads-its-values-after-a-migration`).

**How it showed:** After a procedure's parameter changed from `bigint` to `double precision`, a connected client's 1500 was stored as 7.41e-321.

**Cause:** The proxy learnt the parameters' types only of queries and DML. For other statements each lease's Parse inferred them anew, while
the driver kept sending the old type in binary.

**Fix:** It also learns the types, and checks the result, of `CALL`, `EXPLAIN`, `DECLARE` and `CREATE`.

**Cost:** Such a statement that returns rows takes one more round trip in each lease.

**Test:** "a CALL keeps the types of its parameters and of its result" in test/sessions/testdata/plans.txt.
