# A commit with more behind it was lost, or got 08007

Cases: `loss-crash-after-new-deferred-trigger-in-a-chain`, `wrong-chain-gets-08007-after-server-stalls`, `wrong-commit-and-begin-gets-08007-while-standby-is-away`, and the usual form of
`wrong-commit-ahead-of-more-work-gets-08007-at-a-connection-limit`. Found by models testing the fixes for durability.

**How it showed.** A new deferred trigger turned `synchronous_commit` off, and a crash lost the row of the next `COMMIT AND CHAIN`. A commit that needed a barrier got 08007
if the standby stayed away, or if its role could have no second backend.

**Cause.** With its next transaction open, the client's backend can neither check the hint nor run a barrier. The barrier ran as a look-up, whose time is bounded.

**Fix.** If a `COMMIT` comes first in its message and anything but a Sync may follow, it gets a *seal*, which makes it durable by itself:

- A cursor `WITH HOLD` sets the level. The server runs its query within the commit, after the deferred triggers. We had thought that nothing of ours could run that late.
- If a doubt would remain, the transaction writes a logical message under a savepoint and rolls that back. Its own commit then waits, for as long as it takes.

Where no seal fits, a barrier that outlasts its look-up runs again on a backend of the clients' share, until the client leaves. So logins and the check of the primary keep theirs.

**Cost.** One more statement for such a commit. A round trip more if it may have skipped a row or runs dynamic SQL, and another if it is in a Query of several statements.
The rest of that Query sees the cursor in `pg_cursors`. A barrier that waits for a standby holds a second backend.

**What nearly went wrong.** A serializable transaction's conflicts are checked after held cursors have run, so the cursor outlives that failure and must be closed again.

**Open.** `wrong-commit-ahead-of-more-work-gets-08007-at-a-connection-limit`: nothing fits in ahead of a `COMMIT` in the middle of a Query, and a transaction that has done work cannot be begun again.
Such a query also gets 08007 while the standby is away and no second backend comes free (`wrong-commit-amid-a-query-gets-08007-while-standby-is-away`).

**Tests,** in test/sessions: `TestNewTriggerLeavesACommitDurable` and `TestCommitInTheMiddleOfARequestNeedsNoSecondBackend`, both seen to fail without the fix, and `TestCommitThatFailsLateLeavesNoCursor`.
`TestBarrierOnAnotherBackendLastsAsLongAsItsClient` replaces a test that expected the 08007.
