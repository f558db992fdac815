# Do the tests show the faults of 0.1.0?

A test that was written beside its fix may never have failed. So the black-box test of each known fault was run against 0.1.0
(`91fca2a`) and against `d1c7fe5`, on PostgreSQL 15.20 and 18.6, and each failure's message was read for its cause.

```sh
PGCARPOOL_TEST_BINARY=/path/to/old/pgcarpool go test ./test/merging -run TestPagingByTime
```

The tests ran unchanged, on 3 cores. Those that use only the newest server ran once with each version alone.
Unless a row says otherwise, its tests fail on 0.1.0 and pass now, on both versions. Names lack their `Test`, and a file's name means cases of `TestCases`.

## Crashes, losses and false outcomes

| Fault | Test | On 0.1.0 |
|---|---|---|
| `$2 * 1.2` in `SET` | `RoleWithNoRightsMayParseAnUpsertWithADecimalNumber`, `own_values.txt` | The node ends; a row that overflows is stored |
| A failed study loses durability | `RowAfterAFailedStudySurvivesCrash` | An acknowledged row is lost, after each of three causes |
| A passed insert does not wait for its standby | `EveryLoneInsertCommitsDurably` | Success |
| An advisory lock is lost; its holder seems idle | `ClientThatHasLostItsLockStoresNothing`, `BusyLockHolderIsNotIdle` | The row is stored; 57P05 |
| A notice at commit | `UnrelatedNoticeAtCommitIsASuccess`, `WarningAtCommitLeavesNoDoubt` | 08007 |
| The standby is away | `RowsWaitForAStandbyThatIsAway` | 08007 |
| The server stalls for 6 s | `RowWaitsForAServerThatStallsBeforeItsCommit` | 08007 on 18. **Passes on 15**, which has no `transaction_timeout` |
| It stalls for 35 s | `RowWaitsForAServerThatStallsForLong` | 08007. It passes at `9e53623`; see below |
| A backend dies after its error | `BackendLostAfterAnInsertsErrorCostsNothing` | Status E |
| The old primary returns | `OldPrimaryThatReturnsGetsNoRows` | It gets the row |
| The server reloads its settings | `ServerReloadReachesEveryClientAndItsInserts`, `ReloadOfTheServerReachesEveryClient` | Another time is stored than the client was told |
| The upstream is a pooler | `PoolerIsRefusedAsTheUpstream` | `check` passes |
| A hexadecimal float; a domain that reads `application_name`; a lost notice | `refusals.txt` | Answers differ from the server's |
| The server is full | `FullServerCostsNoWorkingBackends` | 53000 and 53300 for working clients |
| Nobody reads the log | `UnreadLogHoldsNothingUp` | The console stops answering |
| Closed backends linger | `BackendCountsUntilItsProcessHasEnded` | 12 processes on a budget of 8 |
| Idle HTTP connections | `IdleHTTPConnectionsLeaveRoomForClients` | About 800 descriptors |
| Large inserts at once | `LargeInsertsStayWithinTheMemoryLimit` | 860 to 1,340 MiB; now 230 at most |
| `$65535`; `x;end;end;..` | `ShortInsertsThatNameALateParameterCostLittleMemory`, `QueryOfManyCommandsCostsLittleMemory` | About 900 and 1,900 MiB |
| A long `DO` block | `LongDOBlockIsAnswered` | No answer in a minute |

## The flush

| Fault | Test | On 0.1.0 |
|---|---|---|
| Batch mates share a time | `EachRowHasATimeOfItsOwn`, `EachUpdateHasATimeOfItsOwn`, `PagingByTimeMissesNoRow` | 150 rows have one time; pages miss five rows in six |
| Optimistic locking | `EachUpsertOfAKeyReturnsANewVersion`, `CoarseVersionsOfAKeyShareNoCommit` | Two clients get one version |
| The transaction shows, as in an outbox | `TransactionThatWouldShowIsNotShared` | 20 rows in one transaction |
| A key made of the time | `KeysMadeOfTheTimeDoNotCollide` | 16 to 30 of 65 rows are stored |
| A sequence's last values | `LastValuesOfASequenceAreNotWasted`, `LastValuesOfANamedSequenceAreNotWasted` | None of the last 50 is used |
| Bad rows waste IDs | `BadRowsWasteFewIDs` | 2.0 to 2.3 for a row |
| A locked parent row | `WaitersStopNoOtherRow`, `EachWaiterGetsItsTurn` | 53300 for others |
| Locked keys | `LockedKeysTimeOutNoOtherUpsert` | 10 to 17% of other upserts time out |
| A locked parent table | `RowsBehindALockedParentTableWasteNothing` | 75 to 91 IDs for a row |
| A locked partition of a parent | `LockedPartitionOfAParentStopsNoOtherRow` | Rows that do not need it are refused |
| A literal varies outside `VALUES` | `VaryingLiteralIsNoNewForm` | 3 or 4 reads of the catalog for each row |
| A guard is stricter than the server | `StrictGuardTurnsNoGoodRowsAway` | All 3,000 good rows are replayed. `NOT ENFORCED` and `PERIOD` need 18 |
| A study that fails replaces a plan | `WorkingPlanOutlivesAFailedStudy` | Rows pass through |
| Duplicates are sought by the wrong index | `DuplicatesAreLookedUpByTheKey` | 17 million rows read for 6,000 |
| A type with no binary form | `TextOnlyColumnFailsNoFlushAfterAPause` | Each of 10 waves fails a flush |
| Rows wait for a study; DDL keeps memory | `NoRowWaitsForAStudy`, `DDLKeepsNoMemory` | Rows are refused; 42 kB for each change |
| Costly rows | `SlowRowsAreNotSentAgainAndAgain` | 2.3 to 2.9 IDs for a row |
| Upserts with values of their own | `own_values.txt` | They pass through |
| `SHOW SHAPES` forgets, or blames "rare" | `ShapesKeepsABusyTableThroughABurstOfForms`, `ShowShapesKeepsCountingAcrossDDL`, `ShapesNamesTheTrueCauseAmongManyForms` | It does |

## What this found

- **Four faults had no black-box test that showed them:** the bare Parse, the failed study, the long block and the type with no binary form.
  `TypeWithNoBinaryFormMerges` mostly fails on 0.1.0 because such values did not merge at all. Only a column that is left out reaches
  the `COPY`, and that was tried again only after 250 ms, so the new test pauses between waves.
- **A long stall still left a row uncertain on 18.** At `d1c7fe5` the flush's `transaction_timeout` of 12 s ended the backend, and the client got 08007.
  Such a flush is now known to be rolled back. From PostgreSQL 17 on, the test accepts 53000 for a row that is then past `park-timeout`.
- **Some tests pass on both builds.** `NextIDFollowsTheClientsOwnSetval`, `WaiterIsNotStarvedByAQueue`, `BatchesGrowAgainAfterBadRows` and
  `ManyPartitionsMerge` guard what 0.1.0 did right and a new flush could have lost. So do a few cases of the tests above.
  `RowsWaitForAServerThatStallsUnderLoad` passed on 0.1.0 too.
- **Three tests failed on `d1c7fe5`** while five packages shared the 3 cores. `LockedKeysTimeOutNoOtherUpsert` saw 181 of 2,982 upserts time out
  on 15, and none of 17,500 when it ran alone. `UnreadLogHoldsNothingUp` did not fill the log's queue in a minute; alone it takes 6 s.
  `ShapesNamesTheTrueCauseAmongManyForms` failed twice by taking a row that passed unstudied for a verdict, and now waits for the study.
- **A panic cannot be provoked from outside.** Those in a session and in a flush have unit tests. One in planning has none: in a build with
  a panic put into the planner, the form passed through, and the panic was logged and counted.
