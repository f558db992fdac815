# Too long an element in SET was missed without a row

Cases: `wrong-too-long-array-element-is-missed-without-a-row`, `wrong-upsert-with-too-long-an-element-in-set-is-stored`. Found by a model testing merged inserts.

**How it shows.** `SET countries = '{deu}'` for a `varchar(2)[]` succeeded if no row was updated. Directly it gets 22001.

**Cause.** The plan's stand-in for the assignment was an explicit cast, which cuts the elements.

**Fix.** Such a statement passes through.

**Cost.** It does not merge.

**Test.** The cases.
