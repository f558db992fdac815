package cancel

// IsClientPID reports whether a process ID is of the kind that nodes issue, which no server process has.
func IsClientPID(pid uint32) bool { return pid >= 1<<slotBits && pid < forwarded }
