# A locked `spatial_ref_sys` delayed other statements

Case: `hang-locked-spatial-ref-sys-delays-other-statements`. Found by a model testing [the fix](backend-kept-an-old-projection.md) that caused it. It was in no release.

**How it showed.** While that table was locked, any new client's statement could take 2 s.

**Cause.** A backend that had used a projection was verified for the client, and that look-up waited for the table twice.

**Fix.** The look-up reads the lock table first. While a transaction holds or awaits the exclusive lock, that transaction is the version.

**Cost.** Such backends are closed when the lock comes, and again when it goes. A lock that comes between the two reads still delays that one look-up.

**Test.** The case.
