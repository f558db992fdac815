# The Parse of an EXECUTE took locks

Case: `wrong-statement-that-is-not-run-takes-other-locks`. Found by a model comparing a node with a direct connection.

**How it showed.** A block that only parsed an `EXECUTE` held a lock on the table of the statement that it names.

**Cause.** That statement was lent first, since the `EXECUTE` takes its result from it.

**Fix.** Unless a Bind follows, nothing is lent. The copy is parsed again when it is described or bound, which takes those locks directly too.
At first its Describe in a failed transaction then gave NoData in place of 25P02, as that of an earlier transaction's always had. Both now go by the statement that it names.

**Cost.** One more Parse in that transaction.

**Test.** The fourth script of test/sessions/testdata/reparsed.txt.
