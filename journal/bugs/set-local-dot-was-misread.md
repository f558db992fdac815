# SET local.tenant was misread

Case: `leak-setting-with-prefix-local-reaches-next-client`. Found by a model testing settings, notifications and cancels.

**How it showed.** Other clients read the tenant as their own. Once every lease ended in a scrub, its owner lost it.

**Cause.** The word before the dot was taken for the keyword of `SET LOCAL`.

**Fix.** `LOCAL` and `SESSION` are keywords only if no dot follows. It costs nothing.

**Test.** "a setting whose name starts with a keyword of SET" in test/sessions/testdata/startup.txt.
