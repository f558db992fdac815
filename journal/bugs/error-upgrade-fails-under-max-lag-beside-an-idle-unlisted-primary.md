# Upgrade fails under max lag beside an idle unlisted primary

Case: error-upgrade-fails-under-max-lag-beside-an-idle-unlisted-primary

Found by a model testing the fixes for failovers. Caused by a fix.

**How it showed.** `UPGRADE` failed with 55000.

**Cause.** The new process knew only the age of the standby's last commit, and wanted that within half of `max-lag`.

**Fix.** An upgrade hands over when the standby was last current, and keeps it up to the whole of `max-lag`. After 0.4.0, which tells no time, the lag counts from the upgrade.

**Test.** The case, and `primary/trail_test.go`.
