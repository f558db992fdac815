# The error of an EXECUTE had another position

Case: `wrong-failed-execute-has-another-position`. Found by PostgreSQL's regression test `functional_deps`.

**How it showed.** After DDL had broken a statement, its `EXECUTE` failed at position 12, and directly at 25.

**Cause.** The server counts from the start of the Query that had the `PREPARE`. A backend's copy had only the text behind `AS`. The node added the difference
when the copy's Parse failed, but not when the server analysed a copy again.

**Fix.** A copy is indented by that many spaces, so the server counts right by itself. Shared copies are not, and the error of their Bind is shifted.

**Not taken.** Shifting the errors of an `EXECUTE`: nothing tells them from those in its arguments.

**Far statements.** At first a copy was indented by 8,192 characters at most, for fear of scripts with many a `PREPARE`. But the server itself keeps the whole Query for each of them, so the limit went.
Such a statement now costs its offset in bytes whenever it is lent. The case is `wrong-failed-execute-of-a-far-prepare-has-another-position`.

**Left.** The position still differs for a `PREPARE` that the node has to repeat inside a later Query.

**Test.** The first two scripts of test/sessions/testdata/broken.txt.
