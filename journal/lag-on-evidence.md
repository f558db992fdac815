# A standby is current only on evidence

**Problem.** The lag was the age of the oldest reading of the primary's log that a standby had not passed, and zero if there was none. Models testing it found four ways to have none: a primary out of reach,
a promotion that dropped the readings, a drill whose timeline hid the true primary, and a standby past the fork. In a fifth case a reading could never be passed.

Now the node keeps, for each standby, when it was last known to have all commits. Only evidence moves that on, so whatever is not foreseen makes the lag grow.

| Question | Options | Choice |
|---|---|---|
| Which primary? | The highest timeline ever seen hid the true one for good. Any that the standby follows would let an unfenced old primary vouch for its standby | The highest of those that answer. A drill that stays listed and running ends the readers, as it stops the writers |
| Is the standby on its timeline? | `received_tli` needs a right, and the control file shows the timeline minutes late. Crediting a position only once the primary is seen past it needs no timeline, but adds 2 s to every lag | It says so, is exactly where the primary is, or has moved and is not past it. Being seen past the primary withdraws that |
| What must it have? | The log's end may be in the middle of a record for 15 s | The commits that the last look has found. A snapshot omits open subtransactions, so their outcomes are read too |
| No primary answers | Standing still serves a site that is cut off for ever. Always growing ends the readers of a standby that streams well | The age of its last commit. That rests on clocks, so beside a primary that answers it only covers the time before the node's first look |

A node that was held up itself would find its evidence old. So before it leaves a standby it asks the other hosts once more.

The seeded model first had records of one length. A standby on a dead branch then stood exactly where an idle successor did, with the same IDs committed, and passed for current.
The node still believes such a match to the byte, until the primary's next commit. The model now has records of unlike lengths, as the model of roll calls has.

**Cost.** With `max-lag`, an outage of the primary that outlasts it ends the readers, and so does an idle primary that is not listed. A check of a standby takes four queries in place of one.
