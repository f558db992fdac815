# A backend that had served flushes was taken for a new one

**Found by:** CI, once, on a very busy machine: `TestScripts/unmovable/dynamic_SQL_reaches_a_view_that_nothing_names`.

**How it showed.** A client made a custom setting through dynamic SQL and a new view. Its next `SHOW` failed with 42704.

**Cause.** A backend shows each DDL once, to the next test that asks, and the sessions remember when it last did. A full pool converts
backends from one kind to another, which forgets all that is remembered of them, but not what the server has shown. A backend that showed
the new view, served flushes and came back seemed never to have seen DDL. So the definitions were not searched again for the names of custom
settings, and remembered definitions were not verified, for up to a minute.

Two more things were forgotten in the same way:

- That the backend has a temporary schema. `SET temp_buffers` then failed for another client.
- That it may have loaded a library. A client with a custom setting of that prefix was ended, where it should get another backend.

**Fix.** A backend that the sessions meet counts as having shown all kinds of DDL. A converted one is asked whether it has a temporary
schema, and counts as used.

**Cost.** One query for each conversion.

**Test.** `TestBackendThatHasFlushedIsNotTakenForNew`, in which a connection limit of 1 forces the conversions.

**A wrong guess.** That the search had timed out. A search that fails pins the client. Load only makes conversions likelier.
