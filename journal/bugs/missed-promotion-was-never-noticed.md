# A node never noticed a promotion that it had missed

Cases: `loss-node-misses-a-promotion-whose-checkpoint-is-under-way` and `loss-node-stays-on-an-old-primary-if-the-true-one-returns-from-a-crash`. Found by models testing restarts.

**How it showed.** A node took an old primary while the true one did not answer, and went on confirming rows there beside it.

**Cause.** [Three rules for moving later](scout-followed-a-drill.md) had each followed a drill, so the node no longer looked. They compared the promotion with the node's choice.

**Fix.** The node asks each host until it has said what it is, and compares a promotion with the primary's start. The timeline's history file dates it.

| The other host was promoted | The node |
|---|---|
| During the primary's present run, or while the node saw an earlier one; or the node has left it | Stays |
| While the primary was down, which has ended no transaction since | Moves, as it would have done had that host answered |
| At any other time before the primary's start | Uses neither, until one is off the list or a standby |

Only the second row can lead to a drill, and then the primary has nothing that is younger than the promotion. Moving also when the old primary stops was tried: a restart of a drill's primary then led to the drill.

**Cost.** A login every 2 s at a host that does not tell. A drill's server that boots on a listed host stops a node, if both the primary and that node have been restarted since the drill.

**What remains.** Rows that were confirmed before the true primary answered, and an old primary that has never stopped: see [the note on disk](../primary-on-disk.md).
Without `pg_monitor` only the control file dates a promotion. The first form went by that, and an upgrade then moved a node to a drill that had restarted. Such a node now stays.

**Still open:** `loss-restart-of-an-old-primary-makes-its-successor-pass-for-a-drill`. Left to try is remembering the starts of earlier runs. It was not built: that refuses more, and each refusal had brought bugs of its own.

A model testing the first form found these too, which are in test/known/fixed.

| Case | Fix |
|---|---|
| `hang-settled-contest-returns-when-the-host-is-listed-again` | Unlisting ends the doubt for good |
| `loss-second-successor-overwrites-the-contest-with-the-first` | A further successor is weighed once the first is settled |
| `loss-older-process-goes-on-writing-to-a-contested-primary` | Older processes are told that they may use no server |
| `wrong-client-outlives-its-row-when-a-contest-is-settled-for-the-successor` | That move ends all clients |

**Test.** Both cases, and `loss-node-goes-on-writing-to-an-old-primary-beside-its-successor`, in test/known/fixed.
