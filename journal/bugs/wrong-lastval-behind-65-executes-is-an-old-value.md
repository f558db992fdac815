# lastval behind 65 EXECUTEs was an old value

Case: wrong-lastval-behind-65-executes-is-an-old-value

Found by a model filling the node's bounds.

**How it showed.** A Query runs a statement that reads lastval() 70 times, draws from a sequence that it drops, and runs it again. That run got an old value.

**Cause.** Past 64 commands a repeated EXECUTE was not listed, so an earlier one was taken for the last.

**Fix.** The last of a run takes the place of the one before it.

**Test.** The case, and `TestSessionIsFollowedPastItsBounds`.
