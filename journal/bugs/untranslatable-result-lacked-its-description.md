# An untranslatable result lacked its description

Case: `wrong-untranslatable-result-lacks-its-row-description`. Found by a model testing rows that share a batch.

**How it showed.** A LATIN1 client's insert that returned another character got 22P05 with no RowDescription before it.

**Cause.** A lone insert goes in the extended protocol, and its description was dropped at any error before the first row.

**Fix.** It stays if the error is a conversion's, has no context, the client's encoding is not the server's, and the statement does not name `convert`.

**Cost.** If a column's default or check fails in `convert_to`, such a client gets a description that it would not have got.

**Test.** The case.
