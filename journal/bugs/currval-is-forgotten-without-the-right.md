# `currval()` is forgotten after a draw without the right

**Open.** Case: `wrong-currval-is-forgotten-after-a-draw-without-the-right`. Found by a model that checked the manual's stated limits.

**How it shows.** A client inserts under a role that may not read the identity's sequence. Back in its own role, it gets 55000.

**Cause.** The value is read back under that role.

**Tried.** Repeating the probe as the login made the case right. The same insert in autocommit still failed, since it merges, and a flush has the role too.
And each transaction that inserts under a local role, as PostgREST's do, would pay two probes. It was not kept.

**Left to try.** The flush would have to change its role to read the value, or such inserts stop merging.
