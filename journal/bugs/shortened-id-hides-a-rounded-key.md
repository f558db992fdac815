# An ID that is cut short hides a rounded key

**Open.** Case: `loss-key-with-an-id-that-is-cut-short-keeps-no-distance`. Found by a model testing rounded keys.

**How it shows.** A key has whole seconds, and a column whose default is `nextval('ids') / 1000`. Of three rows that came 2.3 s apart during a `PAUSE`, two got `INSERT 0 0`. The same happened when a trigger took that value from a function.

**Cause.** A default or a helper that calls a maker of IDs counts as an ID, whatever it does with the result. The node keeps no distance under a key that has one.

**Tried.** No fix was tried, for lack of time.

**Left to try.** Count only a bare call, or a cast or concatenation of one, as an ID. More tables would then get a commit for each row after a stall.
