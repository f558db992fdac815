# A huge notice or error was read whole

Case: `crash-huge-notice-is-read-whole`. Found by a model that looked for memory which nothing counts.

**How it showed.** One `RAISE NOTICE` of 64 MB took a node to 429 MB.

**Cause.** Only rows were streamed. A notice or an error was read, decoded and copied, since the session acts on its fields. Small notices also piled up behind a success that waited for its commit.

**Fix.** One of over 1 MB is judged by its first 32 KB, which have its severity and code. If that start then stands among the client's replies, the whole is streamed in its place.
Notices leave once 1 MB of them wait. Flushes and the node's own queries keep only the start of an error of over 8 MB; the row's replay gives its client the whole.
The case's five statements now take the node to 48 MB.

**Cost.** In an error of over 1 MB for a text that the node has rewritten, the position counts in the rewritten text. Such an error is cut at 32 KB if it is FATAL.

That left [a flush's unforeseen replies](flush-held-unforeseen-replies.md).
