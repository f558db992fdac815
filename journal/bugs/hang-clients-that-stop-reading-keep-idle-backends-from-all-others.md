# Clients that stopped reading kept all backends

Case: `hang-clients-that-stop-reading-keep-idle-backends-from-all-others`. Found by a model testing at the limits.

**How it showed.** The server showed the backends as idle, and other clients got 53300 for up to 15 minutes.

**Cause.** A reply of over 32 KB is written while its backend is leased, and that write could block for `client-stall-timeout`.

**Fix.** While others wait for a backend, the rest of the reply goes to a file. See [set-apart](../set-apart.md#clients-that-stop-reading).

**Test.** The case, and `TestClientsThatStopReadingGiveTheirBackendsUpAndLoseNothing`.
