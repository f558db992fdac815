# Libraries that run SQL were trusted to compute

Case: `loss-postgis-topology-writes-count-as-reads`. Found by a model reading the code against PostgreSQL's source.

**How it showed.** `ST_AddIsoNode` counted as a read. A crash lost its rows, and the next client got its ID.

**Cause.** The patterns `postgis.*`, `timescaledb.*` and `citus.*` took in functions that write, draw, and run DDL or jobs.

**Fix.** Only PostGIS's three computing libraries stay on the list. Of TimescaleDB, Citus and `lo` only the triggers do, as writes, or every insert into a hypertable would make an owner.
The insert of `temporal_tables` is followed into its history table. Calling every volatile C function a draw was the other option. It would still have missed the triggers of what they write, and stopped `uuid_generate_v4()` from merging in a trigger.

**Cost.** A client that calls another volatile C function of those extensions is an owner.

**Test.** The case, and `spellings.sql` of `TestVerdicts`. TimescaleDB, Citus and `temporal_tables` were not installed: stand-ins have their names.
