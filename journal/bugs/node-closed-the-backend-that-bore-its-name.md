# A node closed the backend that bore its name

Found by CI, in which `TestNodesFindEachOtherForCancels` failed.

**How it showed.** A cancel through another node was lost, in 3 runs of about 100 on a busy machine. The server then listed no backend with the client's node's name.

**Cause.** A look-up had opened a second backend of the node's own. When a client needed a place, the older one went, and the other got the name only at the next check.

**Fix.** A backend without the name is no substitute for one that has it.

**Test.** `TestNamedBackendOutlastsItsNamelessTwin`.
