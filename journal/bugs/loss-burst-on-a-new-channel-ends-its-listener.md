# A burst on a new channel ended its listener

Case: loss-burst-on-a-new-channel-ends-its-listener

Found by the model that fixed [other bursts](burst-of-notifications.md).

**How it showed.** A listener added a channel, and got over 32 MiB in that request. It was ended with 53200.

**Cause.** Only its own backend has a new channel's notifications, and they must be joined with the hub's. Both streams were held in memory for that.

**Fix.** Each stream moves to an unnamed file in pieces of 4 MiB. They end at the same mark, so they are compared from the end, and what matches is forgotten at once. The result leaves in pieces.
Counts for each channel would be simpler, but give one twice if the backend has a gap. Matching from the start would reorder notifications that repeat.
The first version compared only those on the session's channels, whose names are in the database's encoding. A client with another got some twice, which `testdata/channels.txt` showed.

**Cost.** A listener's backend that sends over 4 MiB now writes to the state folder, also where the hub turns out to have it all. The client keeps its backend while it reads a joined burst, as for a large result.
It is still ended, with the error that says so, where the disk takes nothing, or where the streams differ in over a million notifications.

**Tests.** The case, `TestJoinGivesEachNotificationOnceWhereverItWasKept`, which is seeded, and `TestOnlyABackendWithoutADiskOverflows`.
