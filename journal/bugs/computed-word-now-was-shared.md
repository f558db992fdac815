# Rows shared the time of a computed word now

Case: `loss-rows-keyed-by-a-computed-word-now-are-dropped`. Found by a model testing merged writes.

**How it shows.** A looked-up text `now`, cast to a time in a key, gave all rows of a batch the same. All but one were skipped.

**Cause.** Only parameters were searched for the word, and not those that are binary arrays.

**Fix.** A statement passes through if a cast to a time may get any other text. Times, numbers and their arithmetic are known to give none.

**Cost.** Such statements do not merge.

**Test.** `clock.txt` in `TestCases`.
