# A stopped older process keeps its node from a failover

Case: `hang-stopped-older-process-keeps-its-node-from-a-failover`, which is open. The manual had stated it, and a model gave it a case.

**How it shows.** The newest process waits for it without end. If that is the first, the log did not even say so, and now does.

**Why it stays.** Once it runs again, it could confirm rows on the old primary. To kill it would end the node if it is the first, and all questions between processes go through that one. This was judged on paper.
