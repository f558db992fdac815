# A node's PGOPTIONS and PGTZ became its clients' defaults

Case: `loss-node-environment-reaches-clients`. Found by a model testing the operator's tools.

**How it showed.** Rows were stored in another schema, and nine hours off.

**Cause.** The library that reads the upstream URL adds settings from the environment and the service file, and every backend logged in with them.

**Fix.** Only settings that the URL's own text has are kept. It costs nothing.

**Test.** `TestOnlyTheURLGivesSettings` in internal/upstream/backend.
