# Rows waited long for studies under constant migrations

**Found by** a model running test/checker/migrations.

**How it showed.** Under four migrations a second, the slowest inserts of one table took 15 s, which is the bound of their wait for a study.

**Cause.** The study that most rows wanted went next, and the busy forms were outdated again before a rare one had its turn.

**Fix.** Every second turn goes to the oldest study that a row waits for, once that has been in line for a second.

**Still open.** That ends the starvation in a model, but on four saturated cores the slowest insert still took 10 to 15 s in four runs, against 15.7 s in one run before. The studies of a table follow each other, each is slow there, and a row may wait for eight.

**Tried.** A row that has been set back for 2 s runs alone. From the third setback that gave 7.5 and 7.4 s, but a single failover can cause three, and all its rows would then run alone. From the fourth it gave 16.5 and 15.0 s, on a busier machine. Neither was kept.

**Test.** `TestRareFormGetsItsStudy`, under a fake clock.
