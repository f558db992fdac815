# `explain` called reads merged that never are

Case: `tool-explain-says-merged-for-reads-that-never-merge`. Found by a model testing the operator's tools.

**How it showed.** It said so under `SERIALIZABLE`, under a short `statement_timeout`, and without the right to read.

**Cause.** It judged only the text and the proof.

**Fix.** It shares the convoy's tests of both settings, and has the server plan the read.

**Test.** The case.
