# A pinned client's cancel was lost

Case: `hang-cancel-lost-for-pinned-client`. Found by a model testing settings, notifications and cancels.

**How it showed.** A client that held an advisory lock prepared an insert into a locked table. Its cancel had no effect.

**Cause.** The cancel ended the node's own attempt to describe the insert. The Parse then went to the pinned backend, on a path that did not look for
a cancel.

**Fix.** A pinned client's messages go straight to its backend, and the session looks for a cancel just before it sends the first.

**Cost.** None.

**Test.** `TestCancelEndsAPinnedClientsParse` in test/sessions.
