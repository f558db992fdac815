# Notifications were lost or garbled in other encodings

Cases: `loss-notifications-on-long-channel-in-other-encoding`, `wrong-listener-ended-after-setting-its-encoding`,
`wrong-notification-in-old-client-encoding` and `wrong-unconvertible-payload-ends-listeners-of-other-channels`.
Found by a model testing settings, notifications and cancels.

**How it showed.** A WIN1251 client heard nothing on a channel of 32 Cyrillic letters. A client that changed its encoding got the
old one, or lost its session. One payload that LATIN1 cannot hold ended all LATIN1 listeners.

**Cause.** The shared backend had its clients' encoding, and channels were known by the client's bytes. The server cuts a name
after converting it, and ends a backend to which it cannot send a notification.

**Fix.** The shared backend converts nothing, and channels are known by the server's bytes. A name that is not ASCII, or may be cut,
goes to a leased backend, which is then asked what it listens on. A notification that needs converting is sent back to the
server when its client is about to get it, once for each encoding. If that fails, only that client ends, with the server's error.

**Cost.** A query for each such notification and encoding. A `LISTEN` or `UNLISTEN` of such a name needs a backend.

**Tests.** testdata/channels.txt, `TestUnconvertiblePayloadEndsOnlyItsListener` and `TestListenersOfADatabaseInAnotherEncoding` in
test/sessions. `TestEachClientGetsItsOwnEncoding` expected two of these failures, and now expects the server's answers.
