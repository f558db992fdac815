# A lost listener was told of no channels

Case: `wrong-listener-is-told-of-no-channels-after-a-restart-in-a-pause`. Found by a model testing the cluster under faults.

**How it showed.** `pg_listening_channels()` waited out a restart and gave no row. Only then did the session end.

**Cause.** The emptied list of a lost subscription was lent to the backend.

**Fix.** The request gets the error of that loss.

**Cost.** None.

**Test.** The case, in test/known/fixed.
