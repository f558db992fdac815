# Prepared statements differ in small ways

Found by models that compared a node with a direct connection. The manual stated these as limits. A direct connection does none of them, so each is an open case now.

| Case | Why it stays (judged on paper, unless a link says more) |
|---|---|
| `wrong-prepared-statement-fails-after-enum-label-rename`, `wrong-function-reads-its-literals-anew`, `wrong-prepared-statement-reads-an-untyped-now-anew` | Only the first backend has the old reading, and [a pin for each](../imitation.md) would refuse most clients |
| `wrong-prepared-literal-keeps-its-zone-past-analyze` | No definition that the proof reads changes at an `ANALYZE` |
| `wrong-prepared-statement-gets-its-generic-plan-at-another-use` | The server compares costs that it keeps for each copy |
| `wrong-execute-under-other-settings-is-parsed-too-early`, `wrong-execute-behind-ddl-fails-at-another-position` | A `PREPARE` inside the query has that query's settings and positions, and one ahead of it lacks the table |
| `wrong-prepared-insert-goes-to-a-later-temporary-table` | Only a copy from before that table has the old one, and the node drops all plans around temporary objects |
| `wrong-portal-of-a-begin-is-gone-after-its-sync` | Keeping it would cost each driver's `BEGIN` a backend |
| `wrong-statement-that-is-not-run-takes-other-locks` | The `EXECUTE` takes its result from its statement, and no Parse does without locks |
| `wrong-revoked-setting-ends-its-session-when-pins-are-scarce` | No other backend can be given the setting |

One was fixed: in a failed transaction, a Describe of a prepared `SHOW` gave NoData in place of 25P02, since the node took it for a command without rows. The case is `wrong-prepared-show-is-described-as-rowless-in-a-failed-transaction`.
