# What shows that the wider kinds merge exactly

Each kind of write was to have generated cases against direct connections, a race, real drivers, a fault campaign and an audited load. These are the tests, in test/merging unless said.
CI runs them on 15 and 18. Generated cases have bad statements, and send each round both one by one and in one flush.

| Kind | Generated | Races | In test/drivers | In test/faults | Forms of `carpoolbench` |
|---|---|---|---|---|---|
| Functions that compute | `TestGeneratedTriggers`, `..BesideFunctionsInADefaultAndACheck` | `TestFunctionReplacedInsideAFlushCommitsNothingAndLeavesNothing`, `TestDDL` | `TestInsertsWithTriggers` | Only in `carpoolbench faults` | `uuid7`, `computed` |
| Those that append or notify | The same, and `TestGeneratedCallsAndWith` | `TestCountersAndDrawsOfTwoNodesAddUp`, `TestTwoTablesSendEqualNotifications` | The same, and `TestCallsAndWith` | `TestShortCampaignWithTriggers`, `..WithCalls` | `audited`, `appended`, `notifying` |
| Updates and deletes | `TestGeneratedKeyedWrites` | `TestRacingUpdatesEachGetTheirOwnCount` | `TestUpdatesAndDeletes` | `..WithUpdates`, `..WithDeletes` | `heartbeat`, `increment`, `dequeue` |
| Look-ups | `TestGeneratedTriggers`, `TestGeneratedCallsAndWith` | `TestRacingLookupsSeeAllThatWasCommittedBeforeThem` | `TestCallsAndWith` | `..WithCalls`, `..WithDeletes` | `looked-up`, `with` |
| Units | `TestGeneratedUnits` | `TestRacingUnitsSeeEachOtherWhole` | `TestUnits` | `..WithUnits` | `three-rows`, `outbox` |
| Counters | `TestGeneratedTriggers` | `TestCountersAndDrawsOfTwoNodesAddUp` | `TestInsertsWithTriggers` | `..WithTriggers` | `tallied` |
| `share-transaction` | `TestGeneratedTriggersOfANamedTable` | "a named function locks its stream and reads it" | `TestInsertsIntoANamedTable` | Only in `carpoolbench faults` | `touched` |

`TestEachKindOfWriteIsExplainedListedCountedAndSwitchedOff`, in test/operation, takes each kind and a near miss of it through `explain`, `SHOW SHAPES`, `no-merge` and the metrics.
`TestCallsAreExplainedListedAndSwitchedOff` does so for calls. Notifications and named functions have written cases, and no generated ones.

## What a careless shared commit would change

A name in quotes is a case of `TestCases`.

| It would | Test |
|---|---|
| Give many triggers one `now()` or transaction ID | "every spelling of the transaction's time and ID", `TestTransactionThatWouldShowIsNotShared` |
| Lose rows of a history that is keyed by time | "what a written table hides", "a key or a condition that is made of the row's time" |
| Send equal notifications once | `TestEveryRowsNotificationIsHeard` |
| Let all win a `pg_try_advisory_xact_lock`, or pass a `SET LOCAL` on | "what a transaction keeps until its end", "naming a table overrides no other danger" |
| Break `ON COMMIT DROP` and `DELETE ROWS` | The same, and "a temporary table that is emptied at the commit" |
| Let +5 and -5 pass a deferred check | "a deferred balance" |
| Repeat notices and session locks when rows are sent again | "each client gets its own notices, once", "what a transaction keeps until its end" |
| Make a transaction that locks in another order a deadlock's victim | `TestTransactionThatLocksCountersInAnotherOrderGoesOn`. A rare timing is [still open](../README.md#known-issues) |
| Multiply the doubles of `NOT EXISTS` | "reads that are not by a key, or are of what is written", and the same for a trigger |
| Hide a row that another client has read | `TestLookupSharesNoCommitWithAWriteOfItsTable` |
| Hold a quick row behind a slow one | `TestSlowTriggerPassesThrough` |
| Give 40001 at `REPEATABLE READ` | "at REPEATABLE READ", for updates, look-ups and counters |
| Fire a statement's trigger once for all, or show `AFTER ROW` later rows | "a statement's trigger sees only its own row", "a row's trigger reads the rows of its statement" |

This times all of those forms beside direct connections, with 4,000 clients, 1% bad statements and an audit:

```sh
bin/carpoolbench suite --ratios --with='--clients 4000 --unmerged=false --direct 32,64,128 --step 1s --warm-up 3s' code keyed units
```

The two kinds that CI's campaigns lack each went through 15 faults on 15 and on 18, with `--forms touched,computed`. The audits of 438,524 attempts were clean.
