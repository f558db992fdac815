# A proof could take hours, and stop other clients

Cases: `hang-triggers-that-make-partitions-freeze-the-database`, `hang-slow-proof-stops-inserts-of-another-upstream`. Found by models testing under stress and testing rights.

**How it showed.** One insert into one of twelve tables whose triggers run DDL got no answer, and then nobody in that database did. A docked client that waited for the same lock stopped those of other upstreams.

**Cause.** Each piece of DDL was followed by a walk of its own, which met all the triggers again, to a depth of seven. Nothing counted the whole.

**Fix.** One walk follows all that a statement defines, at any depth. All walks and scans of a proof share a million steps, past which it makes an owner. A docked client only recalls verdicts, and its call passes through if there is none.

**Cost.** A proof past the budget makes an owner. We know of no real schema that has one.

**Test.** `TestTriggersThatAlterAnyTableAreProved`. No test has a docked client meet a slow proof, since we can no longer make one.
