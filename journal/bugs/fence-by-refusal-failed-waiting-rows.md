# A fence by refused logins failed waiting rows

Case: `wrong-fence-by-refused-logins-fails-waiting-rows`. Found by a model testing the operator's tools.

**How it showed.** They got the old primary's 28000. `TestNodeLeavesAFencedPrimaryOnlyForItsSuccessor` failed so once on two busy cores.

**Cause.** A refusal of a client's login ended the search.

**Fix.** With several hosts, the node then tries its own login there. If that is refused alike, connected clients wait as in an outage, and are not taken for purged.

**Cost.** One more login for each such refusal. Where both logins are shut out for good, a statement gets its error only after `backend-wait`.

**Test.** The case, in test/known/fixed.
