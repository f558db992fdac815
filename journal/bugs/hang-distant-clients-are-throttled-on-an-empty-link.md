# Distant clients were throttled on an empty link

Cases: `hang-distant-clients-are-throttled-on-an-empty-link` and `hang-distant-clients-with-jitter-are-throttled-on-an-empty-link`. Found by two models testing the window for replies. No release had it.

**How it showed.** With commits of 40 ms, clients that work between their rows lost up to a third of their rate, and their p99 was three to four times as long.

**Cause.** The [window](../a-full-link.md) took an acknowledgment that was put off for a queue. Its first mending allowed for that, but not for jitter on top.

**Fix.** It closes only for replies that are lost, or overdue with no later one ahead of them.

**Test.** The cases, which are timed, and `TestLinkWithRoomHoldsNoReply`.
