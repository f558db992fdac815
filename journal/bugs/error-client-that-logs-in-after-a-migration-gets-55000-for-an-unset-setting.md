# An old migration put a new client in doubt

Case: `error-client-that-logs-in-after-a-migration-gets-55000-for-an-unset-setting`. Found by a model testing real clients and schemas.

**How it showed.** A client that logged in after a migration got 55000 for a custom setting that it had never set, for the rest of its session.

**Cause.** The doubt fell on whoever first showed the node or a backend a change, however old that was. The fix for settings that come and go had brought this.

**Fix.** Each mark sets witnesses, and a client is [in doubt](../settings-in-doubt.md#only-a-change-that-it-has-overlapped) only if those show a change since.

**Test.** The case, and `TestChangeBetweenTransactionsPutsNoClientInDoubt`.
