# Tenants with code

**Problem.** 1,000 tenants that each had their own trigger function got a twentieth of the rate of passing through. Each sign-up outdated all plans, and a dropped schema spoiled every shared flush.

Figures are rows a second from pgbench: 48 clients, one node and PostgreSQL 18, all on six cores of a crowded machine. Each is one run, in steps of 4 or 5 s from the node's start. Runs of one build differ by up to half.

| 1,000 tenants, schema written out | |
|---|---|
| Direct | 14,873; 14,534 |
| Passed through | 991; 1,385; 1,764 |
| Before | 79; 73; 64 |
| **After the first three changes below**, which were not timed apart | 123; 401; 7,977; 8,139. Then 5,720 beside two sign-ups a second, with no study |

With 300 tenants, the third step and then one beside sign-ups: an audit table 4,307 and 2,776; that under `SET search_path` 4,121 and 2,483; an enum and `citext` 4,003 and 3,388; partitions 8,664 and 5,315.
A sign-up still costs everyone something. The server ends all plans for a new schema, and a backend that hears of any function's change drops its own.

## Changes

1. **A function is watched where it can be meant:** a trigger's by its OID, any other in its own schema and on the path.
2. **A new table is checked against those whose plans it could meet.** A trigger's function has plans for each trigger, so those are the tables that share a relation with triggers, or another function.
   A check covers the whole of a function, so one maker stands for all that run it under the same roles and paths. Past 64 makers the plans are dropped.
3. **A look covers tables with code,** on a backend that has met 32 of them. A condition is cut into terms, whose constants become parameters. So a backend has a handful of statements for all tenants, and runs what they have in common once.
   A failed look now tells its tables, by the term or by a second query. Before, all of the flush's tables needed stamps.
4. **Lone rows that would drop a backend's plans pass through,** for a minute or until their table has 250 rows a second. Those are the rows of tenants that differ in `search_path`, and of a table whose plans cannot last, beside many whose plans do.
   300 tenants by path: passed through 929 and 845 when warm, merged 502 and 637, and with this rule 813 and 929.
5. **Studies that prove code in vain have a ration.** Each refusal was renewed after 1, 2, 4 s and so on, and after any DDL.

| 300 tenants whose trigger does not merge | Passed through | Before the ration | With it |
|---|---|---|---|
| It has a handler | 1,494; 2,447; 4,012; 5,200 | 541; 1,224; 1,821; 3,420 | 972; 2,328; 4,546; 5,781 |
| Then, beside sign-ups | 2,430 | 1,311 | 2,408 |
| It has `EXECUTE` with its table's schema | 1,243; 2,086; 2,815; 3,242 | 28; 71; 498; 1,075 | 105; 1,165; 1,932; 2,854 |
| Then, beside sign-ups | 355 | 87 | 216 |

## What is missed

**The first ten seconds are slower than passing through.** A tenant's study costs the server about 17 ms there, and rows wait for it. `hang-cold-node-is-slower-than-passing-through-for-tenants-with-triggers` shows that: 210 rows in 3 s against 1,401, on four saturated cores.

| Tried | Result |
|---|---|
| After a burst of proofs, rows do not wait ([patch](no-wait-for-proofs.patch)) | 480; 1,192; 1,029; 1,492; 4,767. The rows that pass take the cores from the studies. Still below passing through, and warm twice as late |
| That, and only twelve studies in the background | 513; 1,175; 1,730; 2,312; 3,177 |
| One prover for all recent studies | Its queries took 6 ms a study in place of 10. The rate showed no gain |

**A trigger that computes its table's schema** rests on all tables of that name, so each proof grows with the tenants, and each sign-up outdates it. That holds for passing through too.
