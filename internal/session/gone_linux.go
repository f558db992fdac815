package session

import "golang.org/x/sys/unix"

// pollClosed sees the peer's close even behind unread input.
const pollClosed = unix.POLLRDHUP
