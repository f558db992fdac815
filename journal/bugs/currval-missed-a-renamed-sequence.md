# `currval()` missed a renamed sequence

Case: `wrong-currval-misses-a-name-newer-than-the-snapshot`. Found by a model testing the bounds on memory. [Another fix](currval-grew-with-every-sequence.md) caused it, and no release has it.

**How it showed.** Past 64 sequences, a call gave 55000 for a name that was newer than its transaction's snapshot.

**Cause.** The call got only the latest values, and those whose names matched under that snapshot.

**Fix.** A text's calls share 16,384 values whatever they name, so a short one gets all.

**Cost.** A longer text on a connection with many sequences.

**Test.** `TestCurrvalOfARenamedOneOfManySequences`.
