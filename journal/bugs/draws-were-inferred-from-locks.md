# `currval()` gave an old ID, or 55000, because draws were inferred from locks

Cases: `wrong-currval-is-old-after-a-commit-in-the-same-request`, `wrong-currval-is-old-in-later-rows-of-a-statement`,
`wrong-currval-after-reading-pg-sequences`, and the chain and pipeline of `wrong-currval-fails-in-triggers-defaults-and-chains`. Found by a model
testing prepared statements and sequences. `wrong-lastval-fails-after-setval-of-another-sequence` was found by a model fuzzing sessions.

**How it showed.** A child row got the previous parent's ID after a commit in the same request, and a cursor kept giving the first value.
After `pg_sequences`, `setval` or `COMMIT AND CHAIN`, the call failed with 55000.

**Cause.** A rewritten call used the session's value unless the transaction held the sequence's lock, and mostly looked only once.
A commit releases that lock, and other things than a draw take it.

**Fix.** The backend is asked which values it has, and each call checks that the sequence has not been read since. See
[sequence-values](../sequence-values.md), which also has what failed.

**Cost.** Two round trips for a statement with such a call. On a server without `track_counts`, a statement that may draw gets 55000 for an earlier value.

**Test.** `TestScripts`, sequences.txt: "looking at a sequence, or setting another, is no draw", "a draw counts after its transaction has ended in the
same request", "a transaction that could have drawn, and has not, hides no value" and "a cursor and a portal see the draws between their rows".
