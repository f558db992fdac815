# A refusal never reached a client on the Unix socket

Case: `hang-refusal-never-reaches-asyncpg-on-a-unix-socket`. Found by a model testing real clients.

**How it showed.** asyncpg's request, which ends in Flush, waited for a backend past its timeout and was never answered.

**Cause.** Each read leaves its last byte in a Unix socket, so that a close is a reset. `Readable` took that byte for new input, and the session waited for the rest.

**Fix.** `Readable` does not count that byte.

**Test.** The case.
