# A gained setting reads as '' behind a set_config that has not run

Case: `wrong-read-behind-a-set-config-that-has-not-run-gets-an-empty-text`, which is open. Found by a model testing changes to the pool.

A client from before a default [is refused its read](wrong-read-gets-an-empty-text-for-a-setting-that-the-role-has-gained.md) unless its transaction may have made that setting.
The proof cannot tell "may" from "has" in a function or under a condition, and the server shows the same empty text either way.
To refuse those too would fail each transaction that signs in by a function and then reads, which is how such settings are mostly used. That was judged on paper.
