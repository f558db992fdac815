# A restart in a pause waited for a recovering standby

Case: `wrong-restart-in-a-pause-fails-statements-beside-a-recovering-standby`. Found by a model testing the operator's tools.

**How it showed.** A held insert failed after 30 s, although pause and restart had taken 13 s.

**Cause.** Only a dial in a pause skipped [the wait for a host that recovers](old-primary-came-up-first.md), and `RESUME` came before the next dial.

**Fix.** An outage that has lasted since a pause skips it too.

**Cost.** None.

**Test.** The case, in test/known/fixed.
