# The node imitated the server's lock queues

Cases, in test/known/fixed: `wrong-children-of-a-busy-parent-time-out`, `wrong-deferred-key-wait-times-out`, `wrong-free-row-times-out-behind-many-blocked-ones` and nine more.

**How it showed.** Valid rows got 57014 or 55P03, some for other clients' locks. Others outlasted their timeouts and were stored.

**Cause.** Blocked rows took turns on a few backends, and the node kept their timeouts by clocks of its own.

**Fix.** A blocked row runs on its session's backend, and the server keeps its timeouts. [The design](../blocked-rows.md) has the options, the costs and the limit for a crowd.

**Test.** Those cases, `blocked_test.go` in internal/merge under a fake clock, and `blocked_test.go` in test/merging.
