# A revoked setting ends a session that has no pin

**Open.** Case: `wrong-revoked-setting-ends-its-session-when-pins-are-scarce`.

**How it shows.** A client makes a setting that needs a granted right while pins are scarce. Once that is revoked, its session ends at its next backend.

**Cause.** Only a backend that has the setting already can go on with it.

**Tried.** Pinning past the cap when the scrub is refused. With the right revoked while the client had no backend, which is the usual order, its next statement still got 42501.
Such a pin would also last for as long as its client, so clients with a setting from a `SECURITY DEFINER` function could take every backend. It was not kept.

**Left.** A pin at each such `SET`, which would refuse most of an application that works today. Nothing else is left to try.
