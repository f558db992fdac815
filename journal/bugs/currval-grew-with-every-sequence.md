# Each `currval()` grew with every sequence of its session

Case: `crash-seed-script-with-currval-exhausts-memory`. Found by a model testing under stress.

**How it showed.** A script with 4,000 calls, on a connection that had drawn from 400 sequences, took a node past 1 GB.

**Cause.** Each call got a `WHEN` of some hundred bytes for each sequence.

**Fix.** A call has one `WHEN`, with the values in arrays. If those would be many, a call that spells out a sequence's or table's name gets only the sequences of that name, and the latest few. At most 16 MiB are added to a text.

**Not built.** The values could go once into a setting. A local one ends at a `COMMIT` within the script, and a session's could reach the next client.

**Cost.** One more round trip for such a text. Calls past the bound fail with 55000: `wrong-thousands-of-computed-currval-calls-fail`. So can one, in a text with very many, whose sequence has just been renamed.

**Tried for that.** With the bound raised to 1 GiB the case was right, and its one query took the node to 250 MB. That is the first bug again, so it was undone.
Values in a setting would move the bound, and leave it: each call still grows by its test, and those past the 4,096th are not rewritten.

**Tests.** `TestCallsOfCurrvalDoNotGrowWithTheSequences` and `TestEditedTextIsBounded`.
