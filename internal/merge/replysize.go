package merge

import "sync/atomic"

// replySize is how long a form's last result was. A batch is cut by that too, since a flush holds all its results until it has committed.
type replySize struct{ kilobytes atomic.Int32 }

func (s *replySize) bytes() int { return int(s.kilobytes.Load()) << 10 }

// note writes nothing while the results stay small.
func (s *replySize) note(reply []byte) {
	if now := int32(len(reply) >> 10); now != s.kilobytes.Load() {
		s.kilobytes.Store(now)
	}
}
