# A reload forgot the node's own password in use

Case: `hang-reload-forgets-an-own-password-that-came-with-no-signal`. Found by a model testing the operator's tools.

**How it showed.** In the middle of a second rotation, the node tried its first and its future password, and stayed unready.

**Cause.** Two places kept the password in use, and the one that outlasted a reload missed those that came with no signal.

**Fix.** Only the hosts keep it, and a reload hands it on. The pool's own fallback is gone.

**Cost.** None.

**Test.** The case, in test/known/fixed.
