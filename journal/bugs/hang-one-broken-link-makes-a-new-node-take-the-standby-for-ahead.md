# One broken link made a standby seem ahead

Case: `hang-one-broken-link-makes-a-new-node-take-the-standby-for-ahead`. Found by a model testing faults under load.

**How it showed.** A new node said for good that the primary lacked rows.

**Cause.** A standby that answers later is further on, so the primary is read again. If that failed, the old reading counted, and the verdict was remembered.

**Fix.** The position is then unknown, and the answer loses its backend. So that roll call neither takes nor bars the server.

**Test.** The case.
