# Four things that the server does while it parses or plans were missed

Cases: `wrong-implicit-cast-that-fails-alone-is-not-tested-without-a-conflict`, `wrong-literal-in-a-returned-row-becomes-text`, `wrong-portal-of-a-merged-row-lacks-a-length`, `wrong-parameter-without-a-type-is-accepted-beside-a-null`. Found by a model testing merged writes.

**How it shows.** An upsert was stored whose `SET` has an implicit cast that fails. A string in a returned row had the type `text`. A portal's description lacked a length. `NULL IS DISTINCT FROM $1` did not fail with 42P18.

**Cause.** A plan has parameters in place of literals, and is made without their values. The planner stands in for what that changes, and had gaps.

**Fix.** The list of implicit casts that can fail is longer, and the other forms pass through.

**Cost.** Those do not merge.

**Left open.** These are still lists. Planning every row with its values would need none, but would end the shared statement for upserts.

**Test.** The cases.
