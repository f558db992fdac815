# A PREPARE past the limit left an old lastval

Case: loss-prepare-past-the-limit-leaves-an-old-lastval

Found by a model filling the node's bounds.

**How it showed.** Past max-client-statements, PREPARE, EXECUTE and DEALLOCATE of an insert left the session with the lastval() of an earlier one.

**Cause.** Such a statement stays on its backend, and an EXECUTE of a name that the node lacks counted as doing nothing. A statement that an EXECUTE of a PREPARE has made was missed likewise.

**Fix.** Where the backend may have such a statement, an EXECUTE of an unknown name is code that is not proved. Its client becomes an owner.

**Test.** The case, and `TestSessionIsFollowedPastItsBounds`.
