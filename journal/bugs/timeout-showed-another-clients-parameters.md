# A timeout showed another client's parameters

Case: `leak-timeout-shows-another-clients-parameters`. Found by a model testing [the fix](crowd-was-tried-row-by-row.md) that caused it.

**How it showed.** 150 inserts waited for one locked parent, on a server with `log_parameter_max_length_on_error` set. About 30 got a 57014 whose context had another client's values.

**Cause.** Rows behind one parent share the context of the first one's wait, and that setting makes the server add the statement's parameters to it.

**Fix.** The node keeps a context only up to the line with the parameters.

**Cost.** A timeout or cancel that the node answers itself has no such line, where a direct client's lists its own values.

**Test.** `TestContextOfAWaitKeepsNoParameters` in internal/merge, seen to fail without the fix.
