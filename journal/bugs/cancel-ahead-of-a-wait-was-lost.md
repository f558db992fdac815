# A cancel just ahead of a wait was lost

**How it showed.** In one CI run, `TestBeginThatIsCancelledInAPauseCostsNoLock` cancelled a request that a pause held, and got no answer in two minutes.
The cause below is from reading the code; the timing was not reproduced.

**Cause.** A cancel sets a flag and ends the present context, and the next wait gets a new context. So each caller had to look at the flag after it had taken
its context. The pool's queue did, but the gate of a pause and the wait for a pin did not. The test met that gap because `SHOW CLIENTS` still said "waiting" after the
previous request had been answered, so it cancelled early.

**Fix.** `patience`, from which a statement's waits get their context, looks at the flag itself. A client stops being "waiting" when its wait ends.
