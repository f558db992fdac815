# A late cancel on the Unix socket failed the next statement

Case: `wrong-late-cancel-on-a-unix-socket-fails-the-next-insert`. Found by a model testing real clients.

**How it showed.** A cancel that came after its answer made the next insert fail with 57014.

**Cause.** That of [refusal-never-reached-a-unix-socket](refusal-never-reached-a-unix-socket.md): the next request seemed to have arrived.

**Fix.** The same.

**Test.** The case.
