# A shared plan kept a view's old search words

Case: `wrong-shared-plan-keeps-a-views-old-search-words`.

Found by a model reading the code against PostgreSQL's source.

**How it showed.** After a configuration got a stemmer, merged reads of a view that searches for a constant found nothing.

**Cause.** Text search was known by a list of names, and a stored definition has only OIDs.

**Fix.** A call is judged by the types in its signature, wherever it stands. See [the rule](../no-plan-outlives-a-change.md).

**Test.** The case, and `TestPlansFollowEveryKindOfChange`.
