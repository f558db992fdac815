# A query of many commands exhausted memory

Case: `crash-query-of-many-statements-exhausts-memory`. Found by a model in an earlier test of 0.1.0.

**How it showed.** 60 MB of `x;end;end;..` took a node past 2 GB.

**Cause.** The session's scanner kept about 100 bytes for each command, without limit.

**Fix.** It keeps only the commands that the session must follow, and a bounded number of those.

**Cost.** A query with too many such as `PREPARE` or `RESET` gets 54000, which the server would not give.

**Test.** `TestQueryOfManyCommandsCostsLittleMemory` in test/sessions, and `TestRepeatsAreNotKept` in internal/session/classify.
