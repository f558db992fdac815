# A client that had to go stored one more row

Found by a model fixing failovers.

**How it showed.** After a failover had ended a client, its next insert succeeded on the new primary, a second later.

**Cause.** The end came while the request was looking up the new server's settings, and the merge engine forgets a cancel from before its own start. The pool holds a
login back for a leaver for only a second.

**Fix.** A kill cancels all statements to come.

**Cost.** None that was noticed.

**Test.** `TestStopOutlastsTheStartOfAStatement` in internal/merge.
