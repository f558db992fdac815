# After one refused pipeline, psycopg's statement failed with 26000 for good

**Found by** a model testing session state under load. Case: `wrong-refused-pipeline-leaves-psycopg-with-26000`.

**How it showed.** A pipeline got 53300 on the run in which the driver prepared its statement. With backends free again, each use of it failed.

**Cause.** In pipeline mode psycopg 3.1 counts a statement as prepared when it sends the Parse. A server refuses no valid Parse, but the proxy does, and dropped it.

**Fix.** Each named Parse of a request that is refused outside a transaction is set aside. A Bind or a `DEALLOCATE` of its name makes it the client's. Another Parse
of that name replaces it, since other drivers prepare again. Inside a transaction nothing is kept: psycopg forgets its statements at the `ROLLBACK`.

**Cost.** A refused client keeps up to 128 such statements, of 256 KiB in all. An error in one's text shows at its Bind.

**Not taken.** Answering the Parse and refusing the Bind helps only a pipeline's first statement. Storing them as ordinary statements gives 42P05 to a driver that
prepares again, and fills `max-client-statements` for one that takes a new name.

**Test.** `TestRefusedStatementCanBeUsedOrPreparedAgain` in `test/sessions`.
