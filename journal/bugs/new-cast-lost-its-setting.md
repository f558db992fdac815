# A new cast lost its setting

Case: `loss-setting-made-by-a-new-cast`. Found by a model's test of sessions.

**How it showed.** Within a minute of `CREATE CAST` on another connection, a built-in setting that the cast's function made was gone from the client's next transaction.

**Cause.** A new cast gives [no sign](../scrub.md#the-two-signs-kept-apart), so the hint was trusted. The server drops only the cache entry for that pair of types, and keeps no list of casts as it does
[of operators](new-operator-lost-its-setting.md).

**Fix.** A scrub's test adds up the OIDs of the casts that are not built in. A sum that differs from the backend's last one counts as a sign. A role to which the catalog is closed goes without.

**Cost.** About 0.04 ms of the server's time for each transaction that passes through (0.08 ms against 0.04, medians of seven runs of 2,000).

**Tried before.** Verifying the hint's casts in every lease took a `SELECT` with its scrub from 0.7 to 2.4 ms.

**Test.** The script "a cast is made of an old function" in test/sessions/testdata/vanished.txt, which failed without the fix.
