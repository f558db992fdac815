# Commits were uncertain while the server took no new connection

Case: `wrong-commits-are-uncertain-while-the-primary-takes-no-new-connection`. Found by a model testing the operator's tools.

**How it showed.** In a smart shutdown, each commit that needed a barrier was stored, got 08007 and ended its session.

**Cause.** Once a login has failed the pool lends nothing, and the barrier's own login failed too.

**Fix.** The barrier then runs on the client's own backend, which has committed and so has seen no crash. That must be idle: a commit with more behind it in its request is still uncertain then.

**Cost.** None.

**Test.** The case.
