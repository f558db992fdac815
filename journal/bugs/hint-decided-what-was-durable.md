# The hint decided whether a commit was durable

Cases, all found by models testing crashes and an absent standby:

| Case | Cause |
|---|---|
| `loss-crash-after-replaced-procedure-lowers-commit-level`, `loss-crash-after-pinned-client-calls-replaced-function` | The hint was old, and was checked only for a simple Query with a scrub behind it |
| `loss-crash-after-deferred-trigger-lowers-commit-level`, `loss-crash-after-helper-lowers-commit-level` | Code that the hint could not read was taken to leave the level alone |
| `loss-crash-after-do-nothing-inside-another-statement` | A skip was looked for only behind the tags `INSERT` and `SELECT`, and in no trigger or rule |
| `loss-crash-after-explain-analyze-create-table` | `EXPLAIN` was taken for a read unless its text named a write. It now counts as one |
| `loss-crash-after-temporary-view-calls-a-writer` | What a temporary definition names was never looked up |
| `loss-crash-after-call-and-begin-in-one-pipeline` | A procedure's commit was looked at only once no transaction was open |
| `hang-read-only-select-waits-for-an-absent-standby` | Any doubt cost a barrier, though nothing had been written |
| `wrong-commit-and-begin-gets-08007-without-a-second-backend` | `COMMIT; BEGIN` got no raise, and only a second backend could end the doubt |

**How it showed.** A crash lost acknowledged rows, or a read hung until the standby came back.

**Fix.** The server is asked, and what cannot be shown gets a barrier. [durable-commits](../durable-commits.md) has the design, the costs and the
options that we dropped.

**Tests,** in test/sessions: `TestNoSuccessLeavesBeforeItsCommitIsDurable`, `TestReplacedCodeCommitsDurably` and `TestCommitInTheMiddleOfARequestNeedsNoSecondBackend`.
`TestTwoPhaseCommitIsDurable` guards the new question, in which a prepared transaction does not show.

**Since then.** Three more losses were mended: see [skip-went-unseen](skip-went-unseen.md) and [commit-that-goes-on](commit-that-goes-on.md).

**Left.** `hang-no-op-waits-for-an-absent-standby`. If somebody commits meanwhile, the server cannot say that it was not this client. And an insert of no rows may be a skip, as may
a simple Query that reaches a `DO NOTHING` in a trigger or function.
