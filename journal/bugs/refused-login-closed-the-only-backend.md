# A refused login closed its role's only backend

Cases: `wrong-refused-login-costs-connected-clients-their-backends`, found by a model testing logins, and `wrong-refused-login-closes-the-only-backend`, by one that checked why that had come to pass.

**How it showed.** Under `CONNECTION LIMIT 0`, one refused login left a connected client with error 53300.

**Cause.** At a connection limit, a trial login takes an idle backend's place. It took the last one, and was refused all the same.

**Fix.** A trial first spares each backend that is its clients' last. If it is refused, the node reads the limits of the role and the database,
and tries without that care only if neither is 0. Sparing them always would keep a second client out under a limit of 1.

**Cost.** One more query for a login that meets a limit.

**Test.** `TestLoginRefusedByALimitOfZeroCostsNoClientItsBackend` in test/access.
