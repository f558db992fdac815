# `check` failed a healthy upstream behind a slow one

Found by a model testing the operator's tools.

**How it showed.** A locked catalog in one upstream made `check` report a timeout for the next, which it had not dialled.

**Cause.** All upstreams shared one minute.

**Fix.** Each has its own.

**Cost.** `check` can take that much longer.

**Test.** `TestSlowUpstreamLeavesTheNextItsTime`.
