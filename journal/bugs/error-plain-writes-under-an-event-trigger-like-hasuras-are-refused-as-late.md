# Writes under an event trigger got 40001

Case: error-plain-writes-under-an-event-trigger-like-hasuras-are-refused-as-late

Found by a model testing real clients and schemas.

**How it showed.** A trigger logged each row as JSON under a random key, in a block with a handler. Held writes were refused as late. 0.4.0 served them.

**Cause.** The judge of late times caused it. Any handler counted as one for a duplicate, JSON as a rounding, and each variable that is declared without a value as one that any name may have.

**Fix.** Only five conditions can catch a duplicate. JSON and text keep a time whole. A declaration gives no value.

**Test.** The case, and `internal/plain/testdata/late.sql`.
