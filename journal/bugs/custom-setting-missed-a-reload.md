# A custom setting missed a reload after SET LOCAL or RESET

Case: `wrong-custom-setting-misses-a-reload-after-set-local`, now narrowed, and `wrong-custom-setting-misses-a-reload-after-reset`, still open. Found by a model that tested a neighbouring fix, or checked the manual against the code.

**How it showed.** `app.release` came from the server's configuration. A client that had once used `SET LOCAL` on it, or `SET` and a reset, kept the old value after a reload, and its rows stored that.

**Cause.** The server does not say where a custom setting's value comes from. Whatever was read back became the client's own, and was given to each backend by `set_config`, which outranks a reload.

**Fix.** A custom setting that the statements can only have set locally is not kept if its value is not empty and is the one that a reset gives. Every backend has it then.
Defaults of the login, the role or the database are handled as before, since no reload changes them.

**Cost.** Each transaction that sets such a setting locally is followed by two queries and a separate scrub, where only the first was. Not measured.

**Still open.** An empty value is still carried, since it may be all that keeps the name from reading as NULL on another backend. Carrying "exists, but is reset" would need a new kind of value
in everything that gives, tests or compares settings, flushes included. That was reasoned, not tried.

Where the value equals the configured one, only the text tells whether it was set. So it is also kept after a `SET` that is rolled back or skipped, and after a `SET LOCAL` beside code that cannot be read.

**Tried and undone.** The fix at first also dropped a setting that had been reset. A model testing it showed a function with a `RESET` in a branch that did not run: its caller had set the configured
value, lost it, and stored another after a reload. The text does not tell whether a `RESET` has run, or has come last. So a setting that the client has ever set stays its own, as before.

**Test.** `TestCustomSettingFollowsAReloadUnlessItIsSet` in test/sessions, which failed without the fix, and also with its first form.
