# Rows timed out after their table was free

Cases: `wrong-rows-time-out-after-their-table-is-free` and `wrong-tenants-miss-their-turn-between-exclusive-locks`. Found by a model testing recent fixes to merging.

**How it showed.** A table of 200 tenants was locked for 1.5 s, and 73 inserts with a `statement_timeout` of 2 s got 57014. Between exclusive locks that followed each other,
a third or more of 100 tenants got 53000.

**Cause.** To [leave backends to other tables](each-form-polled-a-locked-table.md), a node planned all polls of locked tables on one schedule, up to 900 ms ahead.
Nothing brought a poll forward when the lock had gone, and a ticket keeps its lock for only 150 ms.

**Fix.** The schedule is gone, and each queue polls by itself again. Waking a table's queues at the first success was not tried: it would not help the tickets.

**Cost.** The delay that the schedule had cured is back, as a known issue. It is milder than errors for valid rows.

**Test.** `TestManySettingsGetInSoonAfterTheirTableIsFree` in internal/merge, under a fake clock. With the schedule, 70 of its 200 rows fail.
