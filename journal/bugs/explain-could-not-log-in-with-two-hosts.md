# `explain` could not log in with two hosts

Case: `tool-explain-cannot-log-in-with-two-hosts`. Found by a model that tested the operator's tools.

**How it showed.** With several hosts in `upstream` and a `default_transaction_read_only` of the role's own, `explain` exited with 1.

**Cause.** Such a login may use only a server that the node's own kind of backend has accepted, and `explain` began with another kind.

**Fix.** It begins with that kind, at no cost. **Test.** `TestExplain`.
