# A cancel of a starting backend refused a login

Case: `error-operators-cancel-of-a-starting-backend-refuses-a-login`. Found by a model checking a record of clients under faults.

**How it showed.** While an operator cancelled all backends, a login got 57P03, "the proxy cannot reach a usable database".

**Cause.** Only the node's own logins were repeated after a cancel.

**Fix.** All are, five times at most.
