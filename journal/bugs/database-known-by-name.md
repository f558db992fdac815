# A database was known by its name alone

Cases: `wrong-recreated-database-keeps-sessions`, `wrong-recreated-database-does-not-exist`, `wrong-prepared-insert-fails-for-good-after-restore`. Found by a model testing the operator's tools.

**How it showed.** A client outlived its database, and `currval()` named another client's row in the new one. After a switch to a cluster that was
filled from a dump, prepared statements had the wrong type OIDs for good. A new client was told that a database which had just been created again did not exist.

**Cause.** Only a new role OID ended sessions. Cached trial logins did not notice a new database, and a refusal was handed out for a second.

**Fix.** A login is its role's OID, its database's OID and the cluster's identifier, and clients of another are disconnected. The stamp has
the database's OID and version. A request gets only the refusal of a dial that began after it came.

**Cost.** A statement of a login that the server refuses may wait a second for its error. The stamp reads `pg_database`; without that right, a
client that logs in within `login-cache` of the change is disconnected.

**Test.** `TestDatabaseThatIsCreatedAgainIsAnotherAtOnce`, `TestClientsDoNotOutliveASwitchToAnotherCluster` and `TestRefusalDoesNotOutliveItsCause` in test/access.
