# A node goes on refusing logins after a full server has room again

**Open.** Case: `wrong-logins-are-refused-after-a-full-server-has-room`. A lead of a model that tested the pool, reproduced by another.

**How it shows.** The server reaches `max_connections`, and a trial login loses the place that it had freed. Then a few direct clients leave. Logins through the node got 53300 for the
minute that a test waited, though the server had places.

**Cause.** After such a loss the node [closes no backend for another](full-server-took-all-backends.md) until a plain dial succeeds. But the free places are within those that it leaves
for direct logins, so its share is what it holds, and it makes no plain dial.

**Tried and undone.** Such a node also forgot the refusal when a census showed a free place. That let the logins in, and caused a worse bug, which a model testing the change found.
Where direct clients that come and go keep the server nearly full, a census often sees a free place. Each time the node closed another backend, and a direct client took the place.
In 45 s it fell from 15 backends to 0 on PostgreSQL 15 and to 2 on 18, where without the change it kept 13.

**Not tried.** One plain dial beyond the share would show that there is room, and would risk no backend.
