# A kept statement wrote to the wrong table

Case: `wrong-kept-statement-misses-a-namesake-after-a-replan`. Found by a model testing kept plans.

**How it showed.** DDL ended a statement's plan, another client ran the same text, and then a namesake hid its table. The statement kept the old table for 0.4 s.

**Cause.** A backend's copy was planned at anybody's run.

**Fix.** A copy serves only the statement that it was parsed for, and only while that has no later one on another backend. See [the options](../kept-names.md).

**Cost.** A Parse at each change of client, and a round trip if there is a result. With 64 clients on 16 backends, a trial of this doubled the server's time for a prepared select.
It is worse where planning is the work. With 32 clients on 12 backends, a join of eight tables by key fell from 12,700 to 1,200 a second; directly it ran 16,800.

**Test.** The case, in test/known/fixed.
