# Behind a relay, a frozen primary still committed after `PAUSE`

Case: `wrong-write-to-a-frozen-primary-behind-a-balancer-commits-after-pause`. Found by a model testing the fixes for pauses.

**How it showed.** The pause ended the insert by closing its link, and the row committed when the server ran again.

**Cause.** The relay answered that close with its own, which the node took for the end of the process.

**Fix.** In a pause, while the server is silent, no close counts as such an end. A relay that refuses new links looks like a server that has stopped, and still ends the wait.

**Test.** The case.
