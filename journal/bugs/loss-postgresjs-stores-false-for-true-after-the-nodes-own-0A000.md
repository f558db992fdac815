# postgres.js stored false for true behind the node's own 0A000

Case: loss-postgresjs-stores-false-for-true-after-the-nodes-own-0A000

Found by a model testing real clients.

**How it showed.** postgres.js 3 sends an insert with 'now'. The node's own 0A000 made it try again unseen and serialize its values twice, so it stored false for true.

**Cause.** The refusal of a statement whose new copy may mean something else named the routine `RevalidateCachedQuery`. No server gives that for an insert without a result.

**Fix.** For a client that logs in as postgres.js does, the node parses anew without an error, which is all that the retry did. To leave the routine out would have failed that statement for good, since the driver keeps it. A result that has changed between its flushed Parse and its Bind gets a 0A000 without the routine.

**Test.** The case, and the scripts of `test/sessions`.
