# A waiting row made a migration a deadlock's victim

Found by a model testing merging.

**How it showed.** An insert into a `serial` table waited for a parent row. A migration altered the column and then the sequence to `bigint`, and got 40P01 after its rewrite. Directly both succeeded.

**Cause.** A row that runs alone first tests whether a short sequence is near its end, which locks the sequence. The migration got the table between two of the row's turns.
The next turn held the sequence and waited for the table, which is the reverse of an insert's order.

**Fix.** The turn locks the table before that test, under the same timeouts as its insert. So does a batch, whose short wait could do the same to a migration with a low `deadlock_timeout`.

**Cost.** One more Parse for a row that runs alone and draws from a short sequence, and one more Bind for a batch that draws from any and is no `COPY`. No round trip.

**Test.** `TestWaiterLocksItsTableBeforeItsSequence` and `TestBatchLocksItsTableBeforeItsSequence` in test/merging. The second was seen to fail without the batch's fix.
