# `RESUME` waited for room on a full server

Case: `hang-resume-holds-all-clients-while-the-server-is-full`. Found by a model testing the operator's tools.

**How it showed.** It took 10 s, and held statements timed out.

**Cause.** A fix of ours. `RESUME` tries a new login first, and that request waited in the pool while the server said 53300.

**Fix.** That refusal answers it, unless the primary is in doubt: a full server takes logins.

**Test.** The case.
