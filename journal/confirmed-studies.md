# One check confirms facts, digest and description

**Problem.** A study has three parts of different moments: the table's facts, perhaps from the memo; the digest of its domains and functions; and the server's description of the form.
Later checks show only that the facts' version and the digest still hold, and never that the three belong together. And the check behind a description took no lock, so it told old types for a whole migration.
Three cases stored wrong values that way.

**The study.** It ends with a second Parse of the form. The name and the digest are tested in that transaction, and the version after it. A version never comes back, so it held at the Parse too.
Facts also print what only the digest watches, so they are read again behind it, once for each ground.

- To drop the memo would have narrowed the windows without closing them.
- To renew only after a passed check would have left a lent plan, and a namesake that hides the table for a while.
- A precedent needs no second Parse: its description follows from the facts, and was confirmed on its own table.

It costs a study two round trips, and one more reading of the facts where there is a digest.

**The description.** The shared check first parses `DELETE FROM ONLY t`, which takes the lock, needs no right and plans nothing. That is one small Parse for each table of a check, in the same round trip.
If the table stays locked, the client's own Parse waits on one of the backends that blocked rows may have. As a plain statement it could have taken them all.

**The Binds of its transaction.** Directly a flushed Parse holds its lock until the Sync. A node cannot hold one for each client, so a migration can come between.
To refuse such a Bind would fail some inserts in nearly every migration under load. So the statement is parsed again with only its declared types, and text is read by the new ones.
A binary value keeps its type among integers and among strings, and otherwise gets 0A000. Behind a Sync the old types hold, as they do directly.

**Left.** A merged read whose flushed Parse has given up its backend still has the types of that Parse.

**Under load.** A load that draws migrations and compares each reply and row with a direct connection's showed two differences. A bad value beside a changed result got 0A000, where the server reads the values first: that is mended.
And a direct prepared statement goes on storing a domain's dropped default, since `ALTER DOMAIN` ends no plan. A node stores the present one, as any new plan does.
