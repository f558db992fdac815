# The rules for kept code closed backends for nothing

Cases: `hang-index-on-a-sql-function-costs-a-backend-for-each-read`, `hang-declared-type-beside-a-temporary-table-costs-a-backend`, `hang-two-roles-see-two-versions-of-the-projections`. Found by a model testing the fixes of the proof.

**How it showed.** Each read of a table with the usual index for text search cost a new backend. So did each change of client beside a scratch table, and each change of role once `spatial_ref_sys` had another owner. Our own fixes had caused all three.

**Cause.** An index's function was treated as a domain's. Any temporary object counted as hiding any type. And the version of the projections depended on who asked.

**Fix.** An index's function is only watched for changes, since it must mean the same to all clients anyway. A backend keeps the names of its variables' types and of its temporary objects, and only a match counts.
The projections have a version only if all roles may read them and their owner is the extension's.

**Cost.** Otherwise a changed projection goes unseen, as before. So does a temporary table whose name is computed.

**Test.** The cases.
