# A reload left a node above max-backends

Case: `wrong-reload-leaves-replication-connections-above-max-backends`. Found by a model testing replication.

**How it showed.** Six replication connections stayed under a limit of 8.

**Cause.** Only pins could refuse a lower limit.

**Fix.** Those connections do too.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
