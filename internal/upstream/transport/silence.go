package transport

import (
	"net"
	"strconv"
	"time"
)

// A peer counts as silent after one quiet interval and this many unanswered keepalives.
const keepaliveProbes = 4

// keepaliveSeconds spreads the keepalives over the allowed silence.
func keepaliveSeconds(silence time.Duration) int {
	return max(1, int(silence/time.Second)/(keepaliveProbes+1))
}

// SilenceParams make the server end a backend when this node is cut off or gone.
func SilenceParams(silence time.Duration) map[string]string {
	interval := strconv.Itoa(keepaliveSeconds(silence))
	return map[string]string{
		"tcp_keepalives_idle":     interval,
		"tcp_keepalives_interval": interval,
		"tcp_keepalives_count":    strconv.Itoa(keepaliveProbes),
		"tcp_user_timeout":        strconv.FormatInt(silence.Milliseconds(), 10),
	}
}

// KeepAlive spreads keepalives over the allowed silence. eager sends the first after a second.
func (s *Socket) KeepAlive(silence time.Duration, eager bool) error {
	tcp, ok := s.link.(*net.TCPConn)
	if !ok {
		return nil
	}
	interval := time.Duration(keepaliveSeconds(silence)) * time.Second
	config := net.KeepAliveConfig{Enable: true, Idle: interval, Interval: interval, Count: keepaliveProbes}
	if eager {
		config.Idle, config.Count = time.Second, keepaliveProbes+1
	}
	return tcp.SetKeepAliveConfig(config)
}

// linkState is what the kernel knows of a link.
type linkState struct {
	// unacknowledged is how long a peer that owes an acknowledgment has sent none. Keepalives notice that only while
	// nothing is being sent. TCP_USER_TIMEOUT always would, but also ends the link to a server that is too busy to read.
	unacknowledged time.Duration
	quiet          time.Duration // since data last came
	resending      bool          // a packet has been waiting too long for its acknowledgment, or a keepalive is
	unread         int
	lost           bool   // a packet is being resent, though the peer has room for it
	acknowledged   uint64 // bytes in all
}

// loss is a time in which none of the node's packets gets through. The peer's may, and each of those counts as an acknowledgment.
type loss struct {
	since        time.Time
	acknowledged uint64
}

// lostFor returns how long the present one has been seen.
func (s *Socket) lostFor(state linkState, now time.Time) time.Duration {
	switch last := s.loss.Load(); {
	case !state.lost:
		s.loss.Store(nil)
	case last == nil || last.acknowledged != state.acknowledged:
		s.loss.Store(&loss{now, state.acknowledged})
	default:
		return now.Sub(last.since)
	}
	return 0
}

// Resending reports whether the peer's packets have stopped.
func (s *Socket) Resending() bool { return readLinkState(s.raw).resending }
