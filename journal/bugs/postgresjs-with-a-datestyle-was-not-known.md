# postgres.js with a datestyle was not known

Case: `wrong-postgresjs-with-a-datestyle-gets-a-reset`. Found by a model following leads.

**How it showed.** A killed node reset such a client, in place of the close that this driver needs.

**Cause.** Any login with `datestyle` was taken for lib/pq's.

**Fix.** Only the one value that lib/pq sends counts.

**Cost.** None.

**Left.** postgres.js with exactly `datestyle: 'ISO, MDY'` cannot be told from lib/pq.

**Test.** The case, in test/known/fixed.
