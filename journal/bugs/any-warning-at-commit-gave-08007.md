# Any warning at commit gave 08007

Case: `wrong-08007-for-stored-row-after-harmless-warning`. Found by a model in an earlier test of 0.1.0.

**How it showed.** With `auto_explain` logging warnings, or a collation of an old version, a stored insert got 08007 and lost its connection.

**Cause.** Every notice at the commit was taken for the one which says that it has stopped waiting for its standby.

**Fix.** That warning is known by the server's function that raises it, `SyncRepWaitForLSN`, which no language changes. All paths use the same test.

**Cost.** None.

**Test.** `TestUnrelatedNoticeAtCommitIsASuccess` in test/faults, and `TestWarningAtCommitLeavesNoDoubt` in test/sessions.
