# With exit_on_error, lastval() lost its backend

Case: `wrong-lastval-fails-under-exit-on-error`. Found by a model testing sessions.

**How it showed.** `lastval()` and `currval()` got 08001 after an insert.

**Cause.** The survey and the probe of sequences provoke errors and catch them. That setting makes even a caught error FATAL.

**Fix.** Both turn it off while they run, which takes no further round trip.

**Test.** "exit_on_error" in test/sessions/testdata/sequences.txt.
