# A cancel of an idle pipeline failed a later statement

Found by a generated test that cancels at each boundary between messages.

**How it showed.** A pipeline had all its answers when a cancel came. A later statement of it that ran unproved code got 57014. Directly such a cancel does nothing.

**Cause.** The session forgot a cancel only at the next request.

**Fix.** It also does behind a Flush, by the same rule.

**Test.** `TestNoMessageBoundaryShowsAHiddenStatement` in test/sessions.
