# An array got room for NULLs from another client's

Case: `wrong-array-gets-null-flag-from-batch-mate`. Found by a model testing merged statements.

**How it showed.** An array without NULLs was stored 8 bytes larger, and its binary form had the flag for NULLs, if a batch mate had one.

**Cause.** Binary arrays are joined into one, of which each row takes a slice. The server gives a slice a bitmap of NULLs whenever its source has one.

**Fix.** An array with a NULL element is not joined: its row gets a statement of its own, in the same commit. The elements decide, since the server ignores the client's flag.

**Cost.** Such rows cost a statement each.

**Test.** `TestCases`, "an array gets no room for NULLs", in test/merging.
