# A client whose login is refused can still get 40001 on a borrowed backend

Case: `error-shut-out-clients-statement-gets-40001-when-a-function-is-replaced`, which is open. It is what a model left when it ended that error in plain use.

No backend of the client's own kind can be opened, so the choice is between a borrowed one and the end of the session.
[Not to lend there either](../borrowing-without-refusals.md) would turn a rare error that can be retried into a sure 28P01.
