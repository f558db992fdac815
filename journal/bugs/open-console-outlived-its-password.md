# An open console outlived its password

Case: `leak-purge-leaves-an-open-console-session`. Found by a model testing the operator's tools.

**How it showed.** An operator's password was changed and the role's backends were terminated. A console that had been opened with the old password could still pause the node.

**Cause.** A console client has no backend, so no termination reaches it.

**Fix.** Before each command the node checks the client's password as it would for a login, and ends the console if the database refuses it. Any other failure, or no answer within 2 s, lets the command run.

**Cost.** A query or a trial login for each command of a client that gave a password. A console must be opened again after a change of password or the end of a token, where a direct session would go on.

**Judged on paper.** Counting consoles among their role's clients would end them only after a login with the new password.

**Test.** `TestOpenConsoleEndsWithItsPassword` in test/access, which failed without the fix.
