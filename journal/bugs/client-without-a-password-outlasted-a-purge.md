# A client without a password outlasted a purge

Case: `leak-client-without-a-password-outlasts-a-purge`. Found by a model testing logins.

**How it showed.** Its role got a password and all its backends were terminated, but the client went on.

**Cause.** A client without a secret was never judged.

**Fix.** One that got in only because its role had no password has a secret of its own kind, which a stored password outdates. See [remembered-logins](../remembered-logins.md).

**Test.** The case.
