# A loop's variable hides a rounded key

**Open.** Case: `loss-trigger-key-from-a-loops-variable-keeps-no-distance`. Found by a model testing rounded keys.

**How it shows.** A trigger fills a key from the variable of an integer `FOR` loop that starts at the clock's seconds. Of three rows that came 2.3 s apart during a `PAUSE`, two got `INSERT 0 0`.

**Cause,** by reading. `loopHead` notes no assignment for such a variable, so it counts as timeless.

**Tried.** No fix was tried, for lack of time.

**Left to try.** Note the loop's bounds as an assignment to its variable.
