# Prepared statements differ in small ways

Found by models that compared a node with a direct connection. The manual stated these as limits. A direct connection does none of them, so each is an open case now.

| Case | Why it stays (judged on paper, unless a link says more) |
|---|---|
| `wrong-prepared-statement-fails-after-enum-label-rename`, `wrong-function-reads-its-literals-anew` | Only the first backend has the old reading, and [a pin for each](../imitation.md) would refuse most clients |
| `wrong-prepared-literal-keeps-its-zone-past-analyze` | No definition that the proof reads changes at an `ANALYZE` |
| `wrong-prepared-statement-gets-its-generic-plan-at-another-use` | The server compares costs that it keeps for each copy |
| `wrong-prepared-insert-goes-to-a-later-temporary-table` | Only a copy from before that table has the old one, and the node drops all plans around temporary objects |
| `wrong-revoked-setting-ends-its-session-when-pins-are-scarce` | No other backend can be given the setting |

One was fixed: in a failed transaction, a Describe of a prepared `SHOW` gave NoData in place of 25P02, since the node took it for a command without rows. The case is `wrong-prepared-show-is-described-as-rowless-in-a-failed-transaction`.

**No catalog tells whether a plan has ended.** On direct connections to 15 and 18, another session made a schema and dropped it. That changed five answers to those which a node gives: the later temporary table,
the literal in a function, the renamed type and label, and the later role; and a prepared literal took the new zone. It leaves no row, so a rule that reads the catalog is wrong on one side or the other.
For the temporary table the other side is a write to the permanent one, and for the role a right that outlives its plan.

Left to try is a witness: a backend that keeps each statement and never runs it, so that the server itself ends its plan. It would have to follow every use by every client.
