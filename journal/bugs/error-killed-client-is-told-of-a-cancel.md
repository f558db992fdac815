# A killed client was told of a cancel

Case: `error-killed-client-is-told-of-a-cancel`. Found by a model checking a record of clients under faults.

**How it showed.** After `KILL`, an insert got 57014 though its client had sent no cancel. The record shows that it was that command's victim, and no bystander.

**Cause.** A kill stops a session's waits as a cancel does. Several places then fail the request by a message that the server refuses, and did not ask whether the cancel was a kill.

**Fix.** That is asked where such a message's error arrives, and where an error of the node's own query is passed on. Besides, a kill whose two seconds for `pg_terminate_backend` are spent no longer tries again under the client's login: that outlasted the five seconds after which the client is reset.
