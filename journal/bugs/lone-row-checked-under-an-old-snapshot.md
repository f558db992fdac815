# A lone row's table was checked under an old snapshot

Case: `wrong-lone-row-at-repeatable-read-misses-a-replaced-trigger`. Found by a model that followed up suspected losses.

**How it shows.** At `REPEATABLE READ`, a row that waited for a migration ran the new trigger without its client's custom settings.

**Cause.** A suspect ran on the flush's backend at its client's level. Its snapshot came before the table's lock, so the check behind it saw the old function.

**Fix.** At that level suspects run in their sessions.

**Cost.** Each bad row there needs a session's backend.

**Test.** The case, which no longer demands that the row waits on a flush's backend.
