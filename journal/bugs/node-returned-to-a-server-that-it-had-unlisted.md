# A node returned to a server that it had left by unlisting it

Case: `loss-node-that-went-back-by-unlisting-returns-to-the-server-that-it-left`. Found by a model testing restarts.

**How it showed.** A switchover was called off by taking the promoted host out of `upstream`. Once that was listed again, a restart led there, and confirmed rows were missing.

**Cause.** A start on an older timeline counted only if the later one was listed, since a node whose `upstream` is out of date starts so too.

**Fix.** Either way both servers have been used. A node that starts takes neither while both are writable, and the later one needs a `PAUSE` while the older does not answer.

**Cost.** One node that has started on an old primary stops others at their next start, unless a node that shares the folder has since noted that the true one works.

**Test.** The case, in test/known/fixed. It now also takes a refusal, after which the operator's choice must lead to the rows.
