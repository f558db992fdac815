# An upsert stored what its insert trigger had made

Cases: `loss-upsert-stores-its-insert-triggers-value`, `wrong-upsert-sets-a-parameter-that-a-trigger-has-changed`. Found by a model testing merged inserts.

**How it shows.** `VALUES ($1, $2) .. DO UPDATE SET password = $2`, under a trigger that hashes the column, stored the hash of the hash.

**Cause.** The planner wrote `EXCLUDED.password` for a parameter that `VALUES` has too. That dates from when no trigger merged.

**Fix.** It does so only on a table without triggers. The other places that take what was sent for what is stored were read too. Copying a conflict's new key and folding need a plan without code, and a unit's parents now count only by columns that no trigger assigns.

**Cost.** The value travels twice.

**Test.** The cases.
