# A listener with its own backend got old notifications after newer ones

Case: wrong-listener-with-its-own-backend-gets-old-notifications-after-newer-ones

Found by a model testing transactions and PostgreSQL 19.

**How it showed.** A listener in own-backend, busy during one bulk update and in a transaction during the next, got the older notifications after the newer ones.

**Cause.** Those that had come ahead of its BEGIN were parked until the block's end. The path that writes out over 1 MiB early passed them by.

**Fix.** That path sends the parked ones first.

**Test.** The case, and the scripts of `test/sessions`.
