# A new section wrote during a pause

Case: `wrong-upgrade-lets-a-new-section-write-in-a-pause`. Found by a model testing the operator's tools.

**How it showed.** The upgrade that added a section ended the pause for its databases. `PAUSE` with its name then failed with 42704.

**Cause.** Switches were handed on by the upstream's name. The error was the older process's.

**Fix.** A new upstream takes the switches of those that had its names. An older process's 42704 does not count.

**Cost.** None that was noticed.

**Test.** `TestEveryProcessWritesWhereNewClientsDo` in test/operation.
