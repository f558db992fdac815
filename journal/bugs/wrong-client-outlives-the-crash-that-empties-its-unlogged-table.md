# Client outlives the crash that empties its unlogged table

Case: wrong-client-outlives-the-crash-that-empties-its-unlogged-table

Found by a model trying suspected losses.

**How it showed.** A client has stored rows in an unlogged table. One server process is killed, so the server recovers and empties that table. Directly the connection ends,

**Cause.** A client was judged by the log alone, in which an unlogged write leaves nothing.

**Fix.** The proof and a merged table's facts say whether a statement may use an unlogged relation. A client that has run one is ended at any recovery or promotion, also in a pause. A clean restart keeps the rows, and so the client.

**Test.** The case.
