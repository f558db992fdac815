# A prepared 'now' with a backslash was read anew

Case: wrong-prepared-now-with-a-backslash-is-read-anew

Found by a model trying suspected losses.

**How it showed.** A prepared array with a backslash inside the word now got no pin, and each backend read that time anew.

**Cause.** Three patterns in `classify/clock.go` did not drop the quoting that arrays drop.

**Fix.** All three do.

**Test.** The case, and `TestSessionIsFollowedPastItsBounds`.
