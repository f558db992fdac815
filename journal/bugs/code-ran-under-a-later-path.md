# Code ran under a later search path than its proof

Cases: `leak-deferred-trigger-runs-under-a-later-search-path`, `wrong-statement-behind-an-execute-is-proved-under-the-old-path`. Found by a model testing what passes through.

**How it showed.** A deferred trigger, or an insert behind an `EXECUTE` of `set_config`, used a tenant's table that the proof had not seen. Its ID leaked, or was not kept.

**Cause.** A name that is in many schemas was sought only on the path as it was when the statement was sent.

**Fix.** A verdict remembers where it has looked. If it has code or an `EXECUTE`, and its transaction comes to search further, the check is refuted: it is proved again under the whole path, and the backend is swept.
Proving again at each change of path was the first idea. A transaction that visits a thousand tenants would then do a million proofs.

**Cost.** Such a transaction takes a few milliseconds more. An owner that shows only so gets its pin late.

**Test.** `TestGeneratedStatementsHideNothingFromTheProof`.
