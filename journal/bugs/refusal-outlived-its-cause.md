# A refusal outlived its cause

Case: `wrong-restored-connect-right-does-not-work-at-once`. Found by a model testing logins, rights and limits.

**How it showed.** `CONNECT` was revoked and granted again. A login just after that got in, and its first statement ended it with the old refusal.

**Cause.** The pool answered with a login's last refusal for up to a second.

**Fix.** A request gets only the refusal of a dial that began after it came, as for [a database that is created again](database-known-by-name.md).

**Cost.** A statement of a refused login may wait a second for its error.

**Test.** `TestRefusalDoesNotOutliveItsCause` in test/access.
