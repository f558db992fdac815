# A Parse with a JSON literal waited for an absent standby

Case: `hang-preparing-a-read-with-a-json-literal-waits-for-an-absent-standby`. Found by a model testing what passes through.

**How it showed.** At a low level, preparing a read with a bracket in a string got no answer. Our fix for writes at a Parse had caused that.

**Cause.** Each such Parse counted as a write, and had no snapshot by which to be spared.

**Fix.** It counts only if its statement may run code that stores, and then it takes a ticket. A Parse confirms no row, so there the proof is believed.

**Cost.** None.

**Test.** The case.
