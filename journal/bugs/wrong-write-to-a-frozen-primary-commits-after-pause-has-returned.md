# A write to a frozen primary committed after `PAUSE`

Case: `wrong-write-to-a-frozen-primary-commits-after-pause-has-returned`. Found by a model testing the operator's tools.

**How it showed.** The node presumed its backend gone after 43 s, and the row committed when the server ran again.

**Cause.** That presumption holds only for a server that runs.

**Fix.** While the outage is one of silence, `PAUSE` fails with 55000 and names the processes. That includes a partition, which the node cannot tell from a stall.

**Test.** The case.
