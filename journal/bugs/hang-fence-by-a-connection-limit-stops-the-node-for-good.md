# Fence by a connection limit stops the node for good

Case: hang-fence-by-a-connection-limit-stops-the-node-for-good

Found by a model testing the operator's tools.

**How it showed.** The old primary is fenced by the manual's second way, with CONNECTION LIMIT 0, and the node never follows the promoted standby.

**Cause.** Any 53300 for the proxy's own login counted as a primary that takes writes.

**Fix.** Only a full server does. The limit of a role or database counts so while the health checks still pass, and is a fence once the node's sessions have ended too.

**Test.** The case.
