# Standby on an old timeline admits a dropped admin

Case: leak-standby-on-an-old-timeline-admits-a-dropped-admin

Found by a model testing the operator's tools.

**How it showed.** While the primary is down, an administrator whose role has been dropped opens the console, because a standby that cannot follow passes for current.

**Cause.** A standby passed for current if its position was past the primary's, whatever their timelines.

**Fix.** A `Position` has its timeline. A standby is on the primary's if it says so or has been seen to follow, and never if the primary was taken against its rows.

**Test.** The case.
