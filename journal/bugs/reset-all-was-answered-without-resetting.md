# RESET ALL was answered without resetting

Case: `wrong-reset-all-answered-without-resetting`. Found by a model testing settings, notifications and cancels.

**How it showed.** A tenant that was set right behind a `RESET ALL`, in one pipeline, outlasted every later `RESET ALL` and `DISCARD ALL`.

**Cause.** The session remembered what a reset had left, to answer the next one itself, and took that tenant for such a value.

**Fix.** That memory is gone. A reset is answered only if the client has set nothing since its login.

**Cost.** Once a client has had a custom setting, each of its resets needs a backend.

**Test.** "RESET ALL undoes a setting made behind an earlier one" in test/sessions/testdata/startup.txt.
