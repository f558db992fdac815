# A default stored '' for a setting that the role had gained

Case: `loss-default-stores-an-empty-text-for-a-setting-that-the-role-has-gained`. Found by a model trying suspected losses.

**How it showed.** A client from before `ALTER ROLE .. SET app.tenant` read '' and not NULL, so a row passed `NOT NULL`.

**Cause.** Its backend logged in with the new default, and no backend can forget a custom name.

**Fix.** A write that may read that very name, which its client has not set, gets 55000. Merged rows that read any custom setting run alone there, so that their sessions decide. So [does a read](wrong-read-gets-an-empty-text-for-a-setting-that-the-role-has-gained.md): see [roles by OID](../roles-by-oid.md#a-default-that-a-role-gains).

**Test.** The case.
