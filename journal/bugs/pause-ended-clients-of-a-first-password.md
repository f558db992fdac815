# A pause ended the clients of a role that had got its first password

Case: `wrong-pause-ends-clients-whose-role-has-got-a-password`. Found by a model testing the operator's tools.

**How it showed.** All got 57P01 after `RESUME`.

**Cause.** The pause closed their last backend, and the gap looked like a purge. An earlier fix had caused it.

**Fix.** A pause first looks up the password of each role with such clients, and keeps a backend if there is one.

**Cost.** A look-up for each such login. A first password that is set during the pause still ends them, since a purge then leaves no trace.

**Test.** The case, in test/known/fixed.

At first a client that logged in during the pause kept a backend too: `tool-login-in-a-pause-keeps-its-database-from-being-copied`, found by a model testing restarts. Only earlier clients count now.
