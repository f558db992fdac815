# Paused switchover ends all clients if wal files are not 16 mb

Case: error-paused-switchover-ends-all-clients-if-wal-files-are-not-16-mb

Found by a model reading the code against PostgreSQL's source.

**How it showed.** A clean switchover in a PAUSE ends every client with 57P01, if the server archives its log and its WAL files are not of 16 MB.

**Cause.** With an archive, a shutdown puts its checkpoint in the next WAL file, whose start the node computed for files of 16 MB.

**Fix.** Each health check reads `wal_segment_size`.

**Test.** The case.
