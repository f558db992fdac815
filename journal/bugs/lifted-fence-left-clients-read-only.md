# A lifted fence left clients read-only

Case: `hang-clients-stay-read-only-after-the-fence-is-lifted`. Found by a model testing the operator's tools.

**How it showed.** A pool logged in again behind a read-only default. After the switchover and the `RESET`, it got 25006 for good, even once its backends had been terminated.

**Cause.** A client keeps the defaults of its login on each new backend. Only [the change to read-only](read-only-fence-was-undone.md) was an exception.

**Fix.** The change back is one too: such a client gets no new backend, and FATAL 57P01 when none is left.

**Cost.** If nobody terminates them, those clients get no further backends, and are ended when their last one is closed.

**Test.** `TestLiftedFenceEndsItsClientsOnceTheirBackendsHaveEnded` in test/access, which failed without the fix.
