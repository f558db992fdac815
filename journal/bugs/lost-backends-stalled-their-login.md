# Two lost backends stalled their whole login

Case: `hang-lost-backends-stall-their-whole-login`. Found by a model that tested [the fix which caused it](intruder-wrote-after-the-purge.md).

**How it showed.** Where only the proxy checks passwords, two terminations within a second stopped all of the role's statements for the rest of that second.

**Cause.** They wait until the stored password has been read again. That was done by the review, which was still sleeping after the first loss.

**Fix.** The password is read at once after each loss, apart from the review.

**Cost.** One more look-up for each review.

**Test.** `TestLossIsJudgedWhileAnEarlierOneIsUnderReview` in internal/upstream/pool.
