# A long DO block took quadratic time

Case: `hang-long-do-block-takes-quadratic-time`. Found by a model in an earlier test of 0.1.0.

**How it showed.** A block with one long `CASE`, which the server runs at once, got no answer for over 15 s.

**Cause.** After each `THEN` the scanner began a statement, and could look ahead as far as the next semicolon.

**Fix.** No look-ahead passes a word at which another statement may begin.

**Cost.** None.

**Test.** `TestLongDOBlockIsAnswered` in test/sessions, and `TestLongBlocksAreScannedOnce` in internal/session/classify.
