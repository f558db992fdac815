# A new client got an old projection

Case: `wrong-new-client-gets-an-old-st-transform`. Found by a model testing merged writes.

**How it showed.** After a row of `spatial_ref_sys` was corrected, new clients still stored what `ST_Transform` had made of the old one.

**Cause.** PostGIS keeps each projection until its backend closes, and an update of that table is no DDL.

**Fix.** A proof that reaches such a function rests on a version of the table's rows, as on a variable's type. A backend that has run it is closed once that differs, which is verified for each new client.
A statement or trigger that calls `ST_Transform` does not merge. We first found the table by `pg_extension`, whose lock then stopped every verification.

**Cost.** A scan of the table for each new client of such a backend, and every ten seconds.

**Test.** The case.
