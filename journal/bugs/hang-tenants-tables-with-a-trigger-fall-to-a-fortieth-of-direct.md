# Inserts into a thousand tables with triggers collapsed

Case: hang-tenants-tables-with-a-trigger-fall-to-a-fortieth-of-direct

Found by a model filling the node's bounds.

**How it showed.** 48 clients that inserted into 1,000 tenants' tables, each with a trigger, got a fortieth of the direct rate.

**Cause.** Each table that was new to a backend had the checks of all before it run again. Each also needed a heavy statement of its own on each backend, which was planned anew after any drop of plans.

**Fix.** A new table is checked only against those whose plans it could meet, and one look covers many tables with code. See [the design](../tenants-with-code.md).

**Test.** `TestFlushCostsWhatItsOwnTablesCost`, and the case, which is among the timed ones.
