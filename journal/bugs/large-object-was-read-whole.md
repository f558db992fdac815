# A large object was read whole

Case: `crash-reading-large-objects-exhausts-memory`. Found by a model testing under stress.

**How it showed.** Four clients that each read 150 MB took a node past 1 GB.

**Cause.** The result of a FunctionCall was not streamed.

**Fix.** It is, as a wide row is.

**Cost.** None.

**Left.** A notice or an error is still read whole.

**Test.** The case, in test/known/fixed.
