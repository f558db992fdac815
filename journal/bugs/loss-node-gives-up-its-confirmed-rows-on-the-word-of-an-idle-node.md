# Node gives up its confirmed rows on the word of an idle node

Case: loss-node-gives-up-its-confirmed-rows-on-the-word-of-an-idle-node

Found by a model testing the fixes for failovers. Partly caused by a fix: 0.4.0 lost only the last moment's row.

**How it showed.** A node that had refused a standby took it once an idle node had.

**Cause.** A witness outweighed the node's own commits, and the idle node had counted none that an unlisted receiver had acknowledged.

**Fix.** A witness does so only if the operator has named the server there, which a second advisory lock shows. The idle node counts those commits.

**Test.** The case, and a story in `primary/choose_test.go`.
