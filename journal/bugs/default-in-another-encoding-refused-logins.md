# A default that the role's encoding cannot hold refused its logins

Case: `wrong-login-refused-if-a-default-does-not-fit-the-encoding`. Found by a model testing logins, rights and limits.

**How it showed.** A LATIN1 role got 57P03 in a database with a euro sign in a default setting.

**Cause.** A new backend's defaults were read in its own encoding, and the failure counted as an outage.

**Fix.** They are read without conversion. It costs nothing.

**Test.** "a default that the client's encoding cannot hold" in test/sessions/testdata/startup.txt.
