# A lone insert's statement_timestamp() was later than now()

Case: `wrong-statement-timestamp-of-a-lone-insert-is-later-than-now`. Found by a model testing what passes through.

**How it showed.** A simple query of one insert passed through. Two columns with those defaults differed, so the row looked as if it had been changed.

**Cause.** Such a query goes to the server in the extended protocol, where an error ahead of the Sync proves that nothing was committed. Its transaction then begins at the Parse, and its statement at the Execute.

**Fix.** The proof notes a call of `statement_timestamp()`, in the text or in anything that it reaches. Such an insert stays a simple query.

**Cost.** If its backend is lost, it ends as an update does: its client may get 08007 where another insert would be known to have failed.

**Left.** It still goes the old way if the node could not read the table's definition in time.

**Test.** The case.
