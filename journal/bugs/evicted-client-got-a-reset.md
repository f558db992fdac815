# Rows that were never sent became uncertain after a major upgrade

Case: `wrong-held-rows-become-uncertain-after-major-upgrade`. Found by a model testing the operator's tools.

**How it showed.** After `PAUSE`, a switch to another cluster and `RESUME`, every held insert ended in a bare reset.

**Cause.** A client whose role, database or password no longer counted was evicted by closing its socket.

**Fix.** It is ended as by `KILL`: a row that is still parked is taken back, and the client gets FATAL 57P01.

**Cost.** None.

**Test.** `TestRowsHeldDuringASwitchToAnotherClusterAreRefusedForCertain` in test/access.
