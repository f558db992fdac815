# A long run of digits in a setting kept the node busy

**Found by:** a model asking why `hang-large-setting-values-stay-in-memory` did not end.

**How it showed:** 233 rounds of a 500 KB `set_config` and an insert took 150 s, with the node at a full core.

**Cause:** A regular expression counted the value's significant digits, several times for each statement. A profile put 95% of the time there.

**Fix:** The digits are cut off by a plain scan. It costs nothing.

**Test:** That case. `TestDigits` checks the counts; no test checks speed.
