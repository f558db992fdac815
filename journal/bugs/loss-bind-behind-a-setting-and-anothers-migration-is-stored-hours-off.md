# A Bind behind a setting and another's migration was stored hours off

Case: loss-bind-behind-a-setting-and-anothers-migration-is-stored-hours-off

Found by a model testing the fixes for migrations.

**How it showed.** A migration to `timestamptz` came behind a flushed Parse. The client changed its role or path, or ran DDL, and then sent its Bind. The time lost its offset. 0.4.0 did that too.

**Cause.** The node did not infer the types again where a change might be the client's own, and used the old ones.

**Fix.** It infers them in any case. If they differ there, and a value would not mean the same in both, the Bind gets 0A000.

**Cost.** So does a client that has itself changed such a type between its Parse and its Bind, in one implicit transaction.

**Test.** The case.
