# A new operator lost its setting

Found by a model's test of sessions, with `loss-setting-made-by-a-new-cast`, whose cast was [fixed later](new-cast-lost-its-setting.md).

**How it showed.** Within a minute of `CREATE OPERATOR` on another connection, a built-in setting that the operator's function made was gone from the client's next transaction.

**Cause.** A scrub looked for signs of DDL on relations and functions only. An operator made of an old function gave neither, so the hint was trusted.

**Fix.** A third sign. Any DDL on an operator makes each backend drop all its cached lists of operators, so looking up a name that none has takes a scan again.

**Cost.** One more look into the backend's cache in each scrub, which was not timed.

**Test.** The script "an operator is made of an old function" in test/sessions/testdata/vanished.txt.
