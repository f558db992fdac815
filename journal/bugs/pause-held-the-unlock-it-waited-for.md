# A pause held back the unlock that it waited for

Cases: `hang-pause-deadlocks-with-waiter-for-advisory-lock` and `hang-pause-never-returns-behind-a-prepared-transaction`. Found by a model that
checked clients' records against the promises, and one testing the operator's tools.

**How it showed.** One client held a session's advisory lock and another waited for it. `PAUSE` never returned, and all other clients were refused meanwhile.
The same happened to `COMMIT PREPARED` while a statement waited for that transaction.

**Cause.** A pause [holds pinned clients](pause-missed-pinned-clients.md) between their transactions, and waits for statements that are under way.

**Fix.** While it waits and a pinned client is held, it asks the server whose locks those statements need. Each such holder may run one more transaction.
`COMMIT PREPARED` and `ROLLBACK PREPARED` are let through too. All that ends when `PAUSE` returns.

**Judged on paper.** Letting all pinned clients go on until the rest is quiet would let a few busy ones put the pause off for ever.

**Cost.** A query every 10 ms during that wait.

**Open.** `hang-pause-waits-for-a-lock-held-on-another-paused-node`: a node whose `PAUSE` has returned has promised that nothing more runs, whoever waits elsewhere.
`hang-pause-waits-for-a-prepared-transaction-of-another-paused-node`, found by a model that tested pauses, has the same cause. No fix was tried.

**Test.** `TestPauseLetsAPinnedClientReleaseTheLockThatOthersWaitFor` and `TestPauseLetsThePreparedTransactionEndThatItWaitsFor` in test/access.
