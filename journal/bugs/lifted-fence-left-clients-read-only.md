# A lifted fence left clients read-only, or without backends

Cases: `hang-clients-stay-read-only-after-the-fence-is-lifted`, found by a model testing the operator's tools; `hang-lifted-read-only-default-starves-connected-readers`,
`crash-paused-restart-ends-readers-of-a-lifted-read-only-default` and `hang-writers-stay-fenced-after-a-read-only-window`, by one testing sessions;
`hang-clients-of-a-lifted-read-only-default-get-no-new-backend`, by one testing the pool.

**How it showed.** A pool logged in again behind a read-only default. After the switchover and the `RESET`, it got 25006 for good, even once its backends had been terminated.
And where nobody was terminated, writers from before the default got 53300 on an idle node long after the `RESET`.

**Cause.** A client keeps the defaults of its login on each new backend. Only [the change to read-only](read-only-fence-was-undone.md) was an exception.
Behind it the node did not dial, though only a dial reads the defaults.

**Fix.** A client of a lifted default gets FATAL 57P01 in place of a new backend, if a standby has been promoted, or the server has ended one of the login's backends
outside a pause, since the default was last read. While writers wait behind a fence, the node dials once a second to see whether it stands. Such a backend serves nobody if it does.

**What failed.** Treating a lifted default like a fence, with no sign of a termination. Readers then got 53300 on an idle node, and a restart under `PAUSE` ended them.

**Cost.** That dial. One termination, or a restart without `PAUSE`, counts for all of the login's read-only clients that need a new backend after the lift.

**Tests.** `TestLiftedFenceEndsItsClientsOnceTheirBackendsHaveEnded` and `TestLiftedFenceCostsNoClientABackendIfNoneIsEnded` in test/access. Each failed without its fix.

**Left.** `wrong-fence-lifted-in-a-pause-leaves-clients-read-only`. A termination that finds no backend leaves no trace, and one in a pause looks like a restart, which must end no reader.
