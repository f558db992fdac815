# psycopg got 53300 for a stored row

**Found by** a model testing recent fixes. Case: `wrong-psycopg-gets-53300-for-a-stored-row`.

**How it showed.** Under overload, `execute` raised 53300 for an insert that had committed.

**Cause.** psycopg drops its oldest statement within that call. If that one's [Parse had been refused](refused-parse-stayed-prepared-for-psycopg.md), its `DEALLOCATE` needed a backend.

**Fix.** The node answers it, as it does for any other statement. It costs nothing.

**Test.** `TestRefusedStatementCanBeUsedOrPreparedAgain` in `test/sessions`.
