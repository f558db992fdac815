# An insert ahead of a Terminate was dropped

Case: `loss-insert-ahead-of-a-terminate-is-dropped`. Found by a model testing drivers.

**How it showed.** A client sent an insert and left without reading the answer. One of 50 such rows was not stored, the node's first. Directly all are. None had been confirmed.

**Cause.** A write that waited in the node was withdrawn if its client had gone after 50 ms. A first look at a table can take longer.

**Fix.** It goes on for a second, as a statement that passes through does.

**Cost.** A row whose client gives up sooner may still be stored, as directly.

**Left.** A longer wait still ends with its client, as the manual says. Otherwise clients that time out and connect again would fill a stalled node.

At first each retry of a blocked row began that second again, so rows were stored long after their clients had left. A model testing the change found that: `wrong-blocked-rows-of-clients-that-left-are-stored-long-after`.

**Test.** The case, and `TestRetriesDoNotHideThatAClientHasLeft`.
