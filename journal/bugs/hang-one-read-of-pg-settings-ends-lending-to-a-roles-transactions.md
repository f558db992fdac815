# One statement ended the lending to a role's transactions

Case: hang-one-read-of-pg-settings-ends-lending-to-a-roles-transactions

**Found by** a model trying suspected losses.

**How it showed.** Once one of 150 tenants had read `pg_settings` in a transaction, each transaction of the role cost a login.

**Cause.** A flag that nothing cleared. It kept the refusals of lent transactions to one for each role.

**Not fixed.** The flag is gone, and so is [all lending to transactions](../lent-backends.md#only-single-statements). They now cost that login from the start.
Letting the flag expire, or keeping it for each client, would have given valid transactions a 40001 again and again. We built neither.
