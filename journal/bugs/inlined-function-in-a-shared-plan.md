# An inlined function's old meaning served another client

A backend inlines a simple SQL function in its cache of an index, where no `DISCARD` reaches. So for a while such a function was [not counted as code](../steady-plans.md), and plans outlasted a change of client.
But the target of `ON CONFLICT` is inlined in the statement's plan, and so is a child's check, which the proof took for part of an index.

After an overload of `lower`, a client's second run met another's generic plan. It updated the row of `'x'` for the key `'X'`, where a direct session gets 42P10. A select read a child that a direct session excludes.
Without a target, and for a partition key, the answers agreed.

The exception is deleted. It could have stayed for indexes alone, but it was made for River, whose insert names the function in its target.
The case is `wrong-upsert-meets-another-clients-inlined-function`.
