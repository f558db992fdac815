# A reset of a standby's statistics ended its clients

Case: `wrong-reset-of-a-standbys-statistics-ends-all-its-clients`. Found by a model testing the choice of the server.

**How it showed.** All got 57P01 at the node's next login.

**Cause.** The time of that reset stood for a crash. An earlier fix had caused it.

**Fix.** The ID of the process that replays does.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
