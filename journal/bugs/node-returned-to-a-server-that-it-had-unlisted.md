# A node returned to a server that it had left by unlisting it

Case: `loss-node-that-went-back-by-unlisting-returns-to-the-server-that-it-left`. Found by a model testing restarts.

**How it showed.** A switchover was called off by taking the promoted host out of `upstream`. Once that was listed again, a restart led there, and confirmed rows were missing.

**Cause.** A start on an older timeline counted only if the later one was listed, since a node whose `upstream` is out of date starts so too.

**Fix.** Either way both servers have been used. A node that starts takes neither while both are writable.
The first form also refused the later one while the older did not answer. That stopped a true failover (`hang-starting-node-refuses-a-promoted-standby-that-once-served-a-drill`), and was undone.

**Cost.** One node that has started on an old primary stops those that share its folder at their next start, while that server is writable.

**What remains,** by reading. The later one is still taken if the older is down, or if it has itself come back from a crash.

**Test.** The case, in test/known/fixed. It now also takes a refusal, after which the operator's choice must lead to the rows.
