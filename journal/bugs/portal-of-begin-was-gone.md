# The named portal of a BEGIN was gone after its Sync

Case: `wrong-portal-of-begin-is-gone-after-its-sync`. Found by a model that tested a neighbouring fix.

**How it showed.** A client executed that portal again in its failed transaction, and got 34000 where a direct client gets 25P02.

**Cause.** The proxy answered the `BEGIN` itself and later sent only its text, so the server never had the portal.

**Fix.** A `BEGIN` in a named portal passes through, as one that was prepared earlier does. The unnamed portal is as docs/sessions.md says.

**Cost.** Such a transaction holds its backend one round trip longer, and may get 53300 at its `BEGIN`.

**Test.** `TestNamedPortalOfABeginOutlastsItsSync` in test/sessions, which failed without the fix.
