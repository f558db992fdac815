# A timeline that a client had read barred the next primary

Case: `hang-second-failover-is-refused-after-a-client-has-read-the-timeline`. Found by a model testing the operator's tools.

**How it showed.** After a second failover the node stayed unready.

**Cause.** The node kept a timeline that its own login may not read, and then demanded one of that login. An earlier fix had caused it.

**Fix.** Where the last primary had none, a client's is not kept.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
