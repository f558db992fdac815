# The proof missed two ways of a cascade

Cases: `leak-row-that-moves-to-another-partition-runs-unproved-cascade`, `wrong-cascade-searches-the-table-owners-schema`. Found by a model reading the code against PostgreSQL's source.

**How it showed.** A trigger at the end of a cascade drew an ID. Its client got an older `lastval()`, and in the first case the next client got that one.

**Cause.** A row that moves out of a partition is deleted from it, which sets off the keys that point there. And an action runs as its table's owner, who is then `$user`.

**Fix.** An update of a parent follows its children's `ON DELETE` actions. An action searches its owner's schema too, and so do `REFRESH`, `ANALYZE` and the like.

**Cost.** None.

**Test.** `spellings.sql` of `TestVerdicts`.
