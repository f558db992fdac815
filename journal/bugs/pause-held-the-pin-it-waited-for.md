# A pause held back the release of a pin that it waited for

Case: `hang-pause-waits-for-a-transaction-that-waits-for-a-pin`. Found by a model testing the operator's tools.

**How it showed.** All pins were taken, and an open transaction waited for one. `PAUSE` returned only once that had failed with 53300.

**Cause.** The pause asked only the server who blocks whom.

**Fix.** While a lease waits for a pin, pinned clients may go on.

**Cost.** Their statements run until that wait is over; `PAUSE` has not returned by then.

**Test.** `TestPauseLetsAClientReleaseThePinThatATransactionWaitsFor` in test/access, which failed without the fix.
