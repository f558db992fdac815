# A copy's node that started first shut production out

Case: `hang-restarted-node-refuses-its-primary-if-a-copys-node-starts-first`. Found by a model testing the operator's tools.

**How it showed.** Production's node said that it had left its only primary, while its standby was down.

**Cause.** Each start on the copy gave its entry a new turn, above the one that production had outlived.

**Fix.** An entry keeps its first turn until a node moves there. One that was outlived since then, and is not listed, says nothing.

The first form also hid such an entry from the running node, which then did not note that it had outlived it (`hang-node-refuses-its-primary-after-a-drills-node-has-restarted`).

**Cost.** A copy that has run beside the primary and later replaces it must be listed for the node to know.

**Test.** The case, in test/known/fixed.
