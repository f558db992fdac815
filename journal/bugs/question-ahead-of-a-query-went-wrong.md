# A fault in the question ahead of a Query was mishandled

Cases: `wrong-unsent-query-gets-08007`, found by a model's fault campaign; `loss-early-cancel-drops-a-listeners-notifications`,
`loss-insert-after-early-cancel-succeeds-without-running` and `crash-early-cancel-of-set-panics-the-session`, found by a model testing drivers.

**How it showed.** A write that never left the node got 08007. A cancel just behind a simple Query lost a listener's notifications, or reset its connection.
A pinned client's next insert succeeded without running.

**Cause.** The proxy [asks for the commit level](../durable-commits.md) ahead of some Queries. It ignored a loss of the backend there. After a cancel it
failed the request with no Sync, so the server skipped all that came next, and the empty answers were believed.

**Fix.** A loss there gives 08001. The question now comes before the step that sends a Sync behind any such failure.

**Tests.** `TestBackendLostAheadOfARequestCostsOnlyThatRequest` and `TestCancelAheadOfARequestCostsOnlyThatRequest` in test/sessions.
