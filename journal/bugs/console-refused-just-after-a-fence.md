# The console refused a login just after a fence

Case: `wrong-resume-is-refused-just-after-a-fence`. Found by a model testing the operator's tools.

**How it showed.** A script made the old server read-only and connected at once to send `RESUME`, and got 57P03.

**Cause.** Until the next health check, the look-up of the role worked, while the trial login found no primary.

**Fix.** Such a trial falls back on the remembered console login, for the same secret only.

**Cost.** None, since only a login that would have failed takes this way.

**What that missed.** `wrong-console-login-is-refused-just-after-a-fence`: the password's look-up could fail in that moment too. It now falls back as well, but only if the node has no primary,
so that a broken `auth-query` admits no old password. `TestRememberedPasswordStandsInOnlyWithoutAPrimary` holds both.

**Test.** `TestConsoleOpensJustAfterAFence` in test/access, which failed without the fix.
