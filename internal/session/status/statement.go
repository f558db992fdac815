package status

import (
	"slices"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// The server never sees a merged request's own text, so only the node can show it. A session lends that text to its
// Status for as long as the request is merging, and only a reader pays for a copy. See journal/why-it-is-slow.md.

const (
	mostRead  = 32 << 10 // bytes of a text, behind which a comment is missed
	mostShown = 1 << 10  // of a statement, and of its comments
)

// Text is a statement as its client has sent it.
type Text struct {
	sql     []byte
	dialect sqltext.Dialect
}

// Redacted returns the statement without its values, and its comments.
func (t Text) Redacted() (statement, comments string) {
	statement, comments = sqltext.Redact(t.sql, t.dialect)
	return shorten(statement), shorten(comments)
}

func shorten(text string) string {
	if len(text) > mostShown {
		return text[:mostShown] + "..."
	}
	return text
}

// merging is a session's request that is being merged, if any.
type merging struct {
	began plain.Moment
	mu    sync.Mutex
	text  Text // borrowed
}

func (m *merging) set(text Text) {
	m.mu.Lock()
	m.text = text
	m.mu.Unlock()
}

func (m *merging) copy() Text {
	m.mu.Lock()
	defer m.mu.Unlock()
	return Text{slices.Clone(m.text.sql[:min(len(m.text.sql), mostRead)]), m.text.dialect}
}

// BeginMerging enters that state. sql must not change until EndMerging.
func (s *Status) BeginMerging(sql []byte, d sqltext.Dialect, inPipeline bool) {
	s.SetState(Merging, inPipeline)
	s.merging.began = plain.Moment(s.since.Load())
	s.merging.set(Text{sql, d})
}

// EndMerging takes a session whose request has left its batch or convoy, or was not taken for one.
// info is called if that is the slowest of its second.
func (m *Metrics) EndMerging(s *Status, inPipeline, taken bool, info func() ClientInfo) {
	if s.State() == Merging { // or else it has a backend by now
		s.SetState(Idle, inPipeline)
	}
	if took := time.Duration(plain.Moment(s.since.Load()) - s.merging.began); taken && m.Slow.isRecord(took) {
		m.Slow.note(took, info())
	}
	s.merging.set(Text{})
}
