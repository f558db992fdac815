# `carpoolbench fleet report` ended at a restart of the database

**Found by:** a model testing the operator's tools (`tool-fleet-report-dies-at-restart`).

**How it showed:** It gave no audit if the database restarted while it waited for the machines' records.

**Cause:** It polled on one connection, and returned its first error.

**Fix:** Each poll connects anew, and errors count only once `--patience` has passed. A restart during the audit itself still ends the report with that error.

**Test:** `TestRecordsAreCollectedAcrossARestart`.
