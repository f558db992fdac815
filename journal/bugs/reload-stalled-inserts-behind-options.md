# One reload stalled inserts behind many startup options

**How it showed.** 600 clients each had options of their own, and the server reloaded. The insert of a client with none waited for seconds.

**Cause.** After a reload each client reads its profile again before its next insert, and each set of options takes a login. Those look-ups were served in the order of arrival.

**Fix.** A look-up whose options no other client shares goes behind the others. The insert took 0.036 s. Most drivers send some option, so having none would be the wrong test.

**Not taken.** Reading all profiles on one plain backend, with the options as settings. That saves the logins, but puts all 600 in one queue with everybody else.

**Test.** `TestLookUpOvertakesThoseWithRareOptions` in internal/upstream/pool.
