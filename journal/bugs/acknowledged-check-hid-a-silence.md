# A check that had been acknowledged hid a silent primary

Found by a model, when `TestSilentPrimaryIsLeftWithoutWaitingOutAnyLimit` failed on a busy machine.

**How it showed.** The primary's address passed to its successor, and the node waited out `connect-timeout`.

**Cause.** It tries that address only [while the kernel resends](../silent-primary.md) on the last check's link. There is nothing to resend if the machine has vanished behind its acknowledgment, and no such link before the first check.
The log does not show which of the two that run met.

**Fix.** The node's own backends send their first keepalive after a second, and one that is unanswered counts too. The first own backend stands in until there is a check.

**Cost.** One early keepalive for an idle own backend.

**Test.** `TestMovedAddressIsTriedThoughTheCheckWasAcknowledged`.
