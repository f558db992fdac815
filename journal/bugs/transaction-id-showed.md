# Rows showed that they shared a transaction

Cases: `loss-outbox-read-by-transaction-id-misses-messages`, `loss-optimistic-lock-lets-stale-update-through`. Found by a model in an earlier test of
0.1.0.

**How it showed.** A reader that followed an outbox by `pg_current_xact_id()` never saw some messages. Two upserts of a row returned the same `xmin`
as its version.

**Cause.** The transaction's ID was treated like the time, as something that a batch may share.

**Fix.** An insert that stores or returns the ID passes through, unless `share-transaction` names its table.

**Cost.** Those inserts no longer merge.

**Test.** `TestTransactionThatWouldShowIsNotShared` and `TestTableMayBeNamedToShareItsTransaction` in test/merging.

**No bug: upserts of one key in one batch.** A case, `wrong-upserts-of-one-key-share-an-xmin`, said that they break `xmin` as a version. But they commit together, so no snapshot sees the
versions between, and a later `SELECT xmin` shows what it would directly if the last upsert had come just before it. The case only counted transaction IDs, which any merging saves.
`TestXminIsStillAVersionOfAMergedUpsertsRow` checks that each `xmin` goes with one content, and that a stale update fails. It passed before and after.
