# A process of the previous release took a host that the newest refused

Case: `loss-released-process-takes-a-host-that-the-newest-refuses`. Found by a model testing upgrades.

**How it showed.** While the primary restarted, it confirmed rows on a writable copy.

**Cause.** It chooses by itself, and the newest looked at it only on finding a primary.

**Fix.** While there is such a process, the newest looks at the other hosts each second, and ends it once one is writable with no promotion, or it has strayed. A
copy that appears during the outage can still get rows for about that long.

**Cost.** Those logins, until `FINISH UPGRADE`.

**Test.** The case was run by hand, since it needs the previous release's binary.
