# Restart of the promoted standby makes its equal seem ahead

Case: hang-restart-of-the-promoted-standby-makes-its-equal-seem-ahead

Found by a model testing the fixes for failovers. Caused by a fix.

**How it showed.** A standby was restarted and promoted. The node said that its equal was ahead.

**Cause.** Both had the start of a record that never ended. The restart made one forget that, and the other's counted as a possible commit.

**Fix.** It does not count if it ends at a page's end, both have applied the same, and nothing holds up the replay. If the proxy's role cannot see wait events, a reader's open transaction there may be doing so, and the node still asks.

**Test.** The case, and `primary/choose_test.go`.
