# A password command that left an agent counted as failed

Case: `error-password-command-that-leaves-an-agent-is-taken-for-failed`. Found by a model trying public bug reports.

**How it showed.** The command printed the password and exited with 0, but a helper kept its standard error. The role's clients got 58000.

**Cause.** `exec.ErrWaitDelay` was taken for a failure, though it means that the command has succeeded.

**Fix.** The output is used. Such a command costs a second for each fetch.

**Test.** The case.
