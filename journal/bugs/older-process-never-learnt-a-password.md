# An older process never learnt a rotated password

Case: `hang-older-process-never-learns-a-rotated-password`. Found by a model testing the operator's tools.

**How it showed.** After an `UPGRADE` and a change of password, the clients from before had only the backends that were open. Further transactions got 53300.

**Cause.** A pool learns a secret from a login, and an older process takes none.

**Fix.** Each trial that succeeds is told to the node's other processes, over their private sockets. One that is refused tries that secret, and then treats its clients as it would after such a login. So a purge still ends them.
Asking at the refusal would be too late, since a process forgets a login three seconds after its last client.

**Cost.** One refused login for each older process and rotation. A process of the release before cannot be told.

**Test.** The case.
