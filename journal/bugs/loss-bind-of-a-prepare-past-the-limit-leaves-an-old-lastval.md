# A Bind of a PREPARE past the limit left an old lastval

Case: loss-bind-of-a-prepare-past-the-limit-leaves-an-old-lastval

**Found by** a model testing the fixes for a session's bounds.

**How it showed.** Past max-client-statements, an insert was prepared in SQL and run by Bind. The next row was stored under the `lastval()` of an earlier one. 0.4.0 did that too.

**Cause.** Only an EXECUTE of a name that the node lacks counted as code that is not proved.

**Fix.** A Bind of such a name counts in the same way.

**Test.** [The case](../../test/known/fixed/loss-bind-of-a-prepare-past-the-limit-leaves-an-old-lastval.py), and `TestSessionIsFollowedPastItsBounds`.
