# A full primary was taken for a fenced one

Found by a model reading the code, and shown by the test below.

**How it showed.** When the primary refused the proxy's own login with 53300, a node that may not read timelines moved to another writable host.

**Cause.** Any refusal [counted as a fence](node-stayed-with-a-replaced-primary.md), and a host without a timeline as a successor.

**Fix.** After 53300 the node moves only to a host that shows a later timeline.

**Cost.** A connection limit alone does not move such a node.

**Test.** `TestFullPrimaryIsNotTakenForAFencedOne` in test/access.
