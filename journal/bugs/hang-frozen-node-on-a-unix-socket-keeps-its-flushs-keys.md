# A frozen node on a Unix socket kept its keys

Case: `hang-frozen-node-on-a-unix-socket-keeps-its-flushs-keys`. Found by a model testing frozen nodes.

**How it showed.** A batch's replies filled the socket of a frozen node, and its keys stayed locked for good.

**Cause.** A backend that is blocked in a write heeds no timeout, and such a socket has no `tcp_user_timeout`. Other nodes looked only for backends that read, and only before PostgreSQL 17.

**Fix.** A node whose rows are blocked searches on every version, and for writers too.

**Cost.** From 17 on too, two queries a second for each login whose rows have waited for a lock, from 5 s later and while it still waits. With no other node, the keys stay locked until the frozen one resumes or ends.

**Test.** The case, which is among the timed ones.
