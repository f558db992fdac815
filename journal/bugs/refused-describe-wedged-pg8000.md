# A refused Describe wedged pg8000

Case: `hang-refused-describe-wedges-a-pg8000-connection`. Found by a model testing drivers.

**How it showed.** After a refusal for want of a backend, the driver's next statement never returned.

**Cause.** pg8000 expects no error for a Describe, and keeps its Bind in a buffer. That comes ahead of its next Query. The node refused the Bind too, and skipped the Query while it waited for a Sync.

**Fix.** A Query that is skipped behind a refusal, with nothing behind it, ends the session with FATAL.

**Tried.** Ending the session if more follows the Describe. The Bind comes only with the next statement. Ending it for any refused Describe would cost libpq's clients their sessions at each timeout.

**Cost.** That client must connect again.

**Test.** The case.
