# An error hid a new channel's notifications

Case: `loss-notification-on-a-channel-that-a-failed-block-had-committed`. Found by a model testing the changes to `LISTEN`.

**How it showed.** A listener called a procedure that committed a `LISTEN` and then failed. What had been notified on that channel never arrived.

**Cause.** A leased backend's notifications are kept only once a statement has had a reply, and an error did not count as one.

**Fix.** It does now, at no cost.

**Test.** "a LISTEN and its notification that are committed before an error" in test/sessions/testdata/channels.txt.
