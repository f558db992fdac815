# A reloaded TimeZone was not reported

Case: `loss-reloaded-time-zone-is-not-reported`. Found by a model's earlier test of sessions.

**How it showed.** A client wrote a local time in the zone that it had been told, and it was stored nine hours off.

**Cause.** Only the client that next used each backend was told.

**Fix.** See [login-defaults](../login-defaults.md#reloads).

**Not fixed.** A node learns of a reload up to half a second late. An answer within that time lacks the news, so the client's *next* statement is the one that
is written for the old zone and read in the new, as the first after a reload is directly. The case fails if the node learns between its two rounds.
Running that statement under the old zone was rejected on paper: it would be wrong for a client that ignores the reports, however much later it comes.

**Test.** `TestReloadOfTheServerReachesEveryClient` in test/sessions, and `TestServerReloadReachesEveryClientAndItsInserts` in test/access.
