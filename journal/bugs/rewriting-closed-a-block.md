# The rewriting of lastval() closed a block

Case: `wrong-lastval-breaks-a-do-block-quoted-with-x`. Found by a model testing the changes to `lastval()`.

**How it showed.** `DO $x$ .. lastval() .. $x$` got 42601.

**Cause.** The rewriting had a dummy argument `x` between two dollar quotes, which spelled the block's closing tag.

**Fix.** The argument is a space, which cannot be a tag. It costs nothing.

**Test.** "a block with a short tag" in test/sessions/testdata/sequences.txt.
