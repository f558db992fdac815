package cancel

// IsClientPID reports whether a process ID is of the kind that nodes issue, which no server process has.
func IsClientPID(pid uint32) bool { return pid >= 1<<slotBits && pid < forwarded }

// NodeOf returns the number of the node that has issued a client's process ID.
func NodeOf(pid uint32) int { return Key{PID: pid}.node() }
