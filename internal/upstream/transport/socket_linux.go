package transport

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// readLinkState returns the zero state for a socket that is closed, or not TCP.
func readLinkState(socket syscall.RawConn) (state linkState) {
	_ = socket.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		// A peer that has stopped reading is asked ever more seldom, so the latest packet gets time for its answer.
		const answerMillis = 500
		if info.Probes > 1 || info.Unacked > 0 && info.Last_data_sent > answerMillis {
			state.unacknowledged = time.Duration(info.Last_ack_recv) * time.Millisecond
		}
		state.resending = info.Retransmits > 0 || info.Probes > 0
		state.lost, state.acknowledged = info.Retransmits > 0 && info.Unacked > 0 && info.Snd_wnd > 0, info.Bytes_acked
		state.quiet = time.Duration(info.Last_data_recv) * time.Millisecond
		state.unread, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ)
	})
	return state
}
