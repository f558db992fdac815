# A merged write missed a reload

Case: `wrong-merged-write-has-the-time-zone-from-before-a-reload`. Found by a model testing settings.

**How it showed.** For about half a second after a reload that changed `TimeZone`, merged writes were read in the old zone. The same held for `DateStyle`, `IntervalStyle` and `standard_conforming_strings`.

**Cause.** A flush's backend is given the values that its clients were last told, and the node learnt of a reload only from a health check or a commit.

**Fix.** `merge/flush/defaults.go`. A transaction's first statement fails if two things hold. Its backend has read the configuration later than one of its clients has been told of. And a setting that those leave to the server now has another default.
The rows then go to their sessions. No ID has been drawn by then.

| Tried before | Why it failed |
|---|---|
| Comparing only the time, with the latest that the node knew | Any reload, whatever it changed, made 1,129 of 1,800 rows run alone. And 101 still had the old zone, probably since they had parked before the node knew |
| Comparing only the values (on paper) | It would never end for a client whose role's default has changed |

**Cost.** One more small statement in each flush, which was not measured. The rows that meet such a reload run alone, and the server logs an error for each of their flushes.

**Test.** The case, and `TestWritesFollowAReloadAtOnce`.
