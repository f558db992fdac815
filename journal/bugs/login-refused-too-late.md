# A login was refused too late for the next host

Case: `wrong-login-refused-too-late-for-next-host`. Found by a model testing clients and broken links.

**How it showed.** A client that listed two nodes failed to connect when the first had just lost the database.

**Cause.** The node sent AuthenticationOk from its cache, and refused afterwards or not at all. libpq tries its next host only after a 57P03 that
comes first.

**Fix.** Each login begins with [a query on the database](../login-defaults.md#fresh-logins), which fails during an outage. AuthenticationOk is held
back for the packet that ends the login, and is left out if a drain has overtaken that login.

**Cost.** That query.

**Test.** `TestLoginDuringAnOutageGoesOnToTheNextHost` and `TestLoginThatADrainOvertakesIsRefusedBeforeAuthenticationOk` in test/access.
