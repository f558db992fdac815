# The Parse of an EXECUTE took locks

Case: `wrong-statement-that-is-not-run-takes-other-locks`. Found by a model comparing a node with a direct connection.

**How it showed.** A block that only parsed an `EXECUTE` held a lock on the table of the statement that it names.

**Cause.** That statement was lent first, since the `EXECUTE` takes its result from it.

**Fix.** Unless a Bind follows, nothing is lent. The copy is parsed again when it is described or bound, which takes those locks directly too.

**Cost.** One more Parse in that transaction.

**Test.** The fourth script of test/sessions/testdata/reparsed.txt.
