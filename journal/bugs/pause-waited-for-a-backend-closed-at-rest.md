# A pause waited for a backend that had been closed at rest

**Found by:** a model testing the newest fixes (`hang-pause-waits-for-an-idle-client-that-read-its-backend-pid`).

**How it showed:** The primary went silent while an idle client kept a backend for its process ID. A later `PAUSE` took 30 s.

**Cause:** Our bound on the round trip that gives such a backend up made the node close it. A pause waits for any closed backend whose end it cannot see, since that may be committing.

**Fix:** A backend that is closed at rest stays at rest. A pause did not wait for it before either.

**Test:** The case.
