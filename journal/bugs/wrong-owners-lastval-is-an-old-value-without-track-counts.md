# An owner's lastval() was an old value

Case: wrong-owners-lastval-is-an-old-value-without-track-counts

Found by a model testing merged writes and sequences.

**How it showed.** With `track_counts` off, a client that owned its backend got the ID of an earlier row from `lastval()` and `currval()`.

**Cause.** Without the counts, the node gives the session's value if the present transaction has not drawn. But an owner's earlier transactions are not read back.

**Fix.** Once an owner may have drawn, that guess is no longer made.

**Test.** The case.
