# Parsing under old settings changed where a transaction ended

**Found by:** an earlier test of 0.1.0 (`wrong-message-after-a-bind-changes-the-transaction`).

**How it showed:** After a change of `TimeZone`, a Query behind a Bind was not committed on 18, and a Describe before an Execute failed a `VACUUM`.

**Cause:** The proxy executed `set_config` among the client's messages, which the server then took for a pipeline.

**Fix:** While nothing has run, such a statement is parsed in a transaction of its own. Later, its Describe is answered from what its first Parse gave.

**Test:** "the settings of a statement's Parse do not change where a transaction ends" in test/sessions/testdata/plans.txt.
