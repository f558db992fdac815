# Rows that kept their distance fell ever further behind

Cases: `hang-steady-inserts-keyed-by-an-id-and-milliseconds-fall-ever-further-behind`, `loss-rows-keyed-by-date-trunc-in-the-statement-meet-after-a-pause`. Found by a model testing keys with a rounded time.

**How it showed.** A key had an identity and a time in milliseconds. At 500 inserts a second and 50 ms a commit, rows waited longer and longer. No release had this. And rows whose own statement cut the time to seconds were still dropped.

**Cause.** [Rows that keep their distance](rows-keyed-by-a-rounded-time-were-dropped.md) need a flush each. An ID counted as new only if the role might draw it, so the whole table was one series. The grain was sought in a text from which the literals had been lifted.

**Fix.** A key needs no distance if any column is drawn, or is no time and is random or set by a function, a trigger or a generated column. A series holds 256 rows at most. Each row's own values may name its grain.

**Cost.** Rows beyond those 256 can be dropped again, and so can those whose key only looks like an ID.
A series whose rows come just over a grain apart catches up slowly: at one a second under a key in seconds, it stays almost a whole pause late. That wait counts towards `park-timeout`, so a second pause can refuse its rows with 53000.

**Still open.** `loss-rows-of-unstudied-forms-keyed-by-a-rounded-time-meet-after-a-pause` and `loss-rows-whose-trigger-rounds-their-key-to-seconds-meet-after-a-pause`. Neither was tried.

**Tests.** `TestRowsWithAnIDInTheirKeyAreNotHeldApart`, `TestBacklogOfASeriesIsBounded`, `TestGrainFromALiftedLiteral`.
