# A locked table held all message memory

Cases: `hang-large-rows-for-a-locked-table-stall-another-table` and `hang-locked-table-stops-large-rows-of-other-databases`. Found by models checking the manual's limits, and testing under stress.

**How it showed.** While large rows waited for one locked table, no message of over 32 KiB got through for another table. With two roles, none did for another database.

**Cause.** A waiting row keeps its room, and the room was shared out only by login.

**Fix.** The start of a message shows its table. A table is stuck if one of its messages has been in the way at two checks, a second apart. Messages for other tables then use a bypass,
a quarter of the share again. A table may take an eighth of that, a login half and a database three quarters, or else one message.

**Not built.** A fixed part for each table would slow a lone busy table, and a few locked ones would still fill the share. Not counting stuck rows would be no bound.

**Cost.** Up to a quarter more memory during a stall, or one more oversized message. Bystanders wait up to 2 s at its start.

**What remains.** Many locked tables, or one very large row for a second one, can fill the bypass too. Statements that name no table count as one table for each role.
No cancel or timeout ends a wait for memory: `hang-cancel-does-not-end-a-wait-for-message-memory`.

**Tests.** `TestLockedTableThatFillsMessageMemoryHoldsUpNoOther` and `TestStuckMessagesHoldUpNoOtherTableOrDatabase`.
