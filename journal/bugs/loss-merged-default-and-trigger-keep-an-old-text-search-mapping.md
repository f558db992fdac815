# A merged default and trigger kept an old text search mapping

Case: `loss-merged-default-and-trigger-keep-an-old-text-search-mapping`.

Found by a model trying suspected losses.

**How it showed.** After `ALTER MAPPING`, new clients' rows still got the old words for `to_tsvector('site', 'cats')`.

**Cause.** The planner folds that call. The flush watched `pg_ts_config`, which a new mapping leaves alone.

**Fix.** A call with a type in its signature that is not listed makes each flush parse its statement and plan its functions anew. The rows still merge. See [the rule](../no-plan-outlives-a-change.md).

**Test.** The case, and `TestPlansFollowEveryKindOfChange`.
