# A qualified `NEW` hides a rounded key

**Open.** Case: `loss-trigger-key-from-a-qualified-new-keeps-no-distance`. Found by a model testing rounded keys.

**How it shows.** The trigger function `fill` makes a key of the seconds in `fill.new.made`. Of three rows that came 2.3 s apart during a `PAUSE`, two got `INSERT 0 0`. With `new.made` all are stored.

**Cause,** by reading. `noteWords` does not take a name behind a dot for the trigger's row, so the trigger seems to read no time.

**Tried.** No fix was tried, for lack of time.

**Left to try.** Count `new` or `old` behind a dot as a read of all columns.
