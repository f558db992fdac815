# A loss between a named Parse and a Bind ended the session

Case: `wrong-loss-behind-a-named-parse-ends-the-session`. Found by a model that ran the fault campaign.

**How it showed.** Nothing had run, and yet the request got 08006 in place of 08001, and its session ended.

**Cause.** A server never fails a request that only prepares once its Parse is done, so such a loss ends the session. The rule also caught requests that go on to a Bind,
ahead of which the node now may wait for a mark.

**Fix.** A Bind or a Query ends that rule. A server may fail those too, and keeps the statement. A statement with a frozen time is excepted, as it cannot outlive its backend.

**Test.** `TestLossBetweenANamedParseAndABindKeepsTheSessionAndTheStatement` in test/sessions. It replaces the case, which slept.
