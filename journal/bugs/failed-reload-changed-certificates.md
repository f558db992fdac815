# A failed reload changed the upstream's certificates

Case: `tool-failed-reload-changes-upstream-certificates`. Found by a model testing the operator's tools.

**How it showed.** A reload that failed on the host rules had already taken a new CA file, and no backend could be opened.

**Cause.** The upstream's files were applied as they were read, before the files that failed.

**Fix.** They are read first, and applied when nothing can fail any more.

**Cost.** None.

**Test.** `TestFailedReloadKeepsTheUpstreamsCertificates` in test/access.
