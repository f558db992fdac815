# `lastval()` was that of another sequence

Case: `wrong-lastval-is-that-of-another-sequence`. Found by a model testing prepared statements and sequences.

**How it showed.** `lastval()` was wrong after a merged insert whose default draws twice, after `$1 || nextval('s')::text` with a NULL, and after
`setval` on a sequence that had given the same value as the last.

**Cause.** A batch took a default's sequences in the order of their OIDs, and drew where the planner alone leaves the call out. The probe
found the sequence of `lastval()` by its value.

**Fix.** An insert passes through if a default draws twice, or if `nextval` in the statement is not a column's whole value. The probe calls
`lastval()` first, and sees which sequence that has locked.

**Cost.** Those inserts do not merge. A transaction that names two sequences always gets the dearer of the two probes.

**Test.** `TestLastvalAfterADrawThatIsLeftOut`, and in sequences.txt "a default that draws from two sequences" and "lastval follows its own sequence
when another has the same value".
