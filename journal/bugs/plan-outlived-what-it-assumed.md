# A plan outlived a name, a right or a cast

Cases: `loss-upsert-uses-old-key-after-index-rename` and `leak-insert-uses-schema-after-membership-revoked`, found by a model testing merged
statements, and `wrong-new-cast-or-cache-goes-unseen`, found by one testing release 0.1.0.

**How it showed.** For up to a minute, `ON CONFLICT ON CONSTRAINT` used the old key after `ALTER INDEX .. RENAME`, and overwrote a wrong row. A role that had
lost a schema with its group still called its functions. A new cast, or a named sequence's new `CACHE`, was ignored. We found three more while fixing
these: two schemas that swap names, a new cast from text that only a batch's own statement would use, and, on PostgreSQL 15, a new client that reached
a table through a search path which its role had lost.

**Cause.** A flush's check compares the table's version only when the server has invalidated the table. None of these changes does that, and the check's list
of other things to watch was shorter than what a study reads.

**Fix.** Each check also compares the casts that are not built in, the right to the table's schema, and whatever the statement names among constraints,
functions' schemas and sequences' parameters. A kept answer about names is not reused after a new cast.

**Cost.** One more index look-up and one test of a right for each table in a flush, and a look-up for each such name. Not measured. A new cast has every form of its
database studied again.

**Test.** `TestRenamedIndexIsNoticed`, `TestNewClientCannotReachASchemaThatItsRoleHasLost`, `TestIDsFollowEachOtherWithACache`, and `TestDDL` with `names.txt` and
`memberships.txt`, in test/merging.

**Tried.** `TestDDL` alone passed the renamed index without the fix: it restores its tables between rounds, which invalidates them. We also began to watch
schemas in string literals, which was needless, since those become parameters.
