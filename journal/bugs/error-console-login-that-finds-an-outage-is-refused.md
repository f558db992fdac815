# A console login that found an outage was refused

Case: `error-console-login-that-finds-an-outage-is-refused`. Found by a model looking into a test that failed by chance.

**How it showed.** Within half a second of the primary's death, the operator's login got 57P03. So `wrong-max-lag-never-leaves-a-standby-that-cannot-follow` could not run in 8 of 48 tries.

**Cause.** Who judges the login was settled before its own look-up had begun the outage.

**Fix.** It is then judged again, as in any outage.

**Test.** The case.
