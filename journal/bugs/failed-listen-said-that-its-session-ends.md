# A failed LISTEN said that its session ends

Case: `wrong-failed-listen-says-that-its-session-ends`. Found by a fault campaign.

**How it showed.** The shared backend was terminated during a client's first `LISTEN`. That got 57P01, and yet the session went on. After a cut link it got 08006.

**Cause.** The shared backend's own ending was passed on.

**Fix.** Both give 08001: nothing has run, and it can be sent again.
