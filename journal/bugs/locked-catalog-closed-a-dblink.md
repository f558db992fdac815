# A locked catalog closed a dblink connection

Found by a model that looked for failed queries which count as answers.

**How it showed.** Dynamic SQL opened a `dblink` connection while `pg_extension` was locked, and the client's next statement no longer had it.

**Cause.** The look for open connections timed out after a second. That closed the backend, which kept it from others but took it from its owner.

**Fix.** The look counts as any other that fails: the client stays on its backend until one succeeds. Only a missing right or library still closes it.

**Cost.** That pin.

**Test.** "a dblink connection is opened while .." in test/sessions/testdata/unmovable.txt.
