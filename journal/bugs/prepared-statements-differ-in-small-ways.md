# Prepared statements differ in small ways

Found by models that compared a node with a direct connection. The manual stated these as limits. A direct connection does none of them, so each is an open case now.

| Case | Why it stays ([three were later built](six-attempts-on-statements-and-plans.md)) |
|---|---|
| `wrong-prepared-statement-fails-after-enum-label-rename`, `wrong-function-reads-its-literals-anew` | Only the first backend has the old reading, and [a pin for each](../imitation.md) would refuse most clients |
| `wrong-prepared-statement-gets-its-generic-plan-at-another-use` | The server compares costs that it keeps for each copy |
| `wrong-prepared-insert-goes-to-a-later-temporary-table` | Only a copy from before that table has the old one, and the node drops all plans around temporary objects |
| `wrong-revoked-setting-ends-its-session-when-pins-are-scarce` | No other backend can be given the setting |

A literal that kept its zone past `ANALYZE` is [fixed](literal-kept-its-zone-past-analyze.md). So is this: in a failed transaction, a Describe of a prepared `SHOW` gave NoData in place of 25P02, since the node took it for a command without rows. The case is `wrong-prepared-show-is-described-as-rowless-in-a-failed-transaction`.

**No catalog tells whether a plan has ended.** On direct connections to 15 and 18, another session made a schema and dropped it. That changed five answers to those which a node gives: the later temporary table,
the literal in a function, the renamed type and label, and the later role; and a prepared literal took the new zone. It leaves no row, so a rule that reads the catalog is wrong on one side or the other.
For the temporary table the other side is a write to the permanent one, and for the role a right that outlives its plan.

Left to try is a witness: a backend that keeps each statement and never runs it, so that the server itself ends its plan. It would have to follow every use by every client.

## What a direct client can rely on

We played each of these directly on 15 and 18, with and without a schema that another session made and dropped. Without it the answer was the old one. With it, it was the one that a node gives.

| Case | Directly, once the plan has ended |
|---|---|
| `wrong-prepared-insert-goes-to-a-later-temporary-table` | The row goes to the temporary table |
| `wrong-function-reads-its-literals-anew` | The literal has the new zone |
| `wrong-prepared-today-is-read-anew-while-pins-are-scarce` | `'today'` and an untyped `'now'` are read anew |
| `wrong-prepared-statement-fails-after-enum-label-rename` | 22P02 |
| `wrong-renamed-type-breaks-a-prepared-statement` | 42704 |
| `wrong-prepared-statement-needs-its-schema-under-a-later-role` | 42501 |
| `wrong-describe-of-a-kept-statement-takes-the-snapshot` | The Describe takes the snapshot |

Likewise, over the same rows, another session's `ANALYZE` decided whether a direct client's ninth use had the generic plan, and so whether it failed.

So no application can rely on the difference. For some minutes we called these limits. That was wrong: in each case's own circumstances a direct connection answers otherwise, so they stay open.
