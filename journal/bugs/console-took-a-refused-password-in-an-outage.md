# The console took a refused password again in an outage

Case: `leak-console-takes-a-refused-password-again-in-an-outage`. Found by a model testing logins.

**How it showed.** A locked-out administrator got back in while the database was down, and paused the node.

**Cause.** Only one of three ways to a refusal cleared the remembered console login.

**Fix.** One function judges a console's login, and forgets it if that fails. It runs before each command, and after any login of that role which is refused or brings another secret. A stranger's wrong password thus clears nothing.

**Test.** The case.
