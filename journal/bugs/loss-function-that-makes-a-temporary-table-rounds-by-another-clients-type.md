# A function that made a temporary table rounded by another client's type

Case: `loss-function-that-makes-a-temporary-table-rounds-by-another-clients-type`.

Found by a model trying suspected losses.

**How it showed.** Late in a transaction one call made a temporary table with a computed name, and called a function with a variable of that name's type. That kept another client's `float8`, and a rounded number was stored.

**Cause.** The server was asked which types are hidden only ahead of each call.

**Fix.** A function that computes such a name is proved with its arguments. What remains unknown is taken to be any type of the statement's variables that begins like it. If the backend has compiled that for another client, the late statement gets 0A000, as where the name is spelt. Asking behind the statement was rejected: the function may have dropped the table, or committed.

**Test.** The case, and `TestVerdicts`.
