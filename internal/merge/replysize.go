package merge

import "sync/atomic"

// replySize is how long a form's last result was, with its notices. A batch is cut by that too, since a flush holds all its results until it has committed.
type replySize struct {
	kilobytes atomic.Int32
	loud      atomic.Bool   // the notices alone were huge, or all replies of a unit or flush
	loudRows  atomic.Uint32 // that have come since
}

func (s *replySize) bytes() int { return int(s.kilobytes.Load()) << 10 }

// note writes nothing while the results stay small.
func (s *replySize) note(reply, notices []byte) {
	if now := int32((len(reply) + len(notices)) >> 10); now != s.kilobytes.Load() {
		s.kilobytes.Store(now)
		s.loud.Store(len(notices) > hugeRow)
	}
}

// noteHuge takes replies that are too large to hold.
func (s *replySize) noteHuge() {
	s.kilobytes.Store(hugeRow >> 10)
	s.loud.Store(true)
}

// streams reports whether the next row should run alone, where its replies are not held. Now and then one merges, and is measured.
func (s *replySize) streams() bool {
	const measureEvery = 64
	return s.loud.Load() && s.loudRows.Add(1)%measureEvery != 0
}

// hasGrown reports whether its form's replies have become huge since a row parked.
func (r *row) hasGrown() bool { return r.reply.loud.Load() && !r.measures }
