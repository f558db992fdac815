# An upgrade forgot the console's logins

Case: `wrong-upgrade-forgets-the-consoles-login-for-an-outage`. Found by a model testing the operator's tools.

**How it showed.** After `UPGRADE`, the console admitted nobody while the database was down.

**Cause.** Remembered logins were only in the old process.

**Fix.** They are handed over with the switches, unless the cluster or `auth-query` has changed. An upgrade from 0.3.0 has none to hand over.

**Cost.** Their secrets cross the socket pair between the processes.

**Test.** The case, in test/known/fixed, for four methods and with wrong passwords too.
