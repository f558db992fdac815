# Rows waited long for studies under constant migrations

**Found by** a model running test/checker/migrations.

**How it showed.** Under four migrations a second, the slowest inserts of one table took 15 s, which is the bound of their wait for a study.

**Cause.** The study that most rows wanted went next, and the busy forms were outdated again before a rare one had its turn.

**Fix.** Every second turn goes to the oldest study that a row waits for, once that has been in line for a second.

**Left.** On four saturated cores the slowest insert still took over 10 s, against 15.7 s before, in one run each. The studies of a table follow each other, and there each is slow.

**Test.** `TestRareFormGetsItsStudy`, under a fake clock.
