# A dropped sequence made up for a draw

Case: `wrong-lastval-is-old-behind-a-drop-and-a-draw`. Found by a model that compared random queries with a direct connection.

**How it showed.** `DROP TABLE x; SELECT nextval('s'); SELECT lastval()` gave an earlier transaction's ID.

**Cause.** The call knows of a draw by [a sum of the sequences' reads](../sequence-values.md). The drop took as much from it as the draw added.

**Fix.** Each count is multiplied by a hash of its sequence's OID.

**Cost.** Two calls for each sequence in the sum.

**Test.** The case.
