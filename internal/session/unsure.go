package session

import (
	"slices"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/session/classify"
)

// A command that comes from data may make a custom setting which nothing names. If its client can keep no backend, only the names
// that the node knows by then are looked for. A read of any other could be wrong, so it ends the session instead.
// The node has then learnt that name.

// unsure is a session's doubt about its custom settings.
type unsure struct {
	any      bool
	lost     bool     // the backend that ran the command has been given up
	searched []string // the names that were looked for, besides those in definitions
	told     bool     // a read has been refused
}

// noteUnsure must precede the reading of a backend that has run such a command, and will not be kept for it.
func (s *session) noteUnsure() {
	if !s.unsure.any {
		s.unsure.any, s.unsure.searched = true, s.catalog.Shown()
	}
}

// refusesReading fails a statement that has been accounted for if it reads a setting that may have been lost.
func (s *session) refusesReading(summary *classify.Summary) bool {
	if !s.unsure.lost {
		return false
	}
	for _, name := range summary.Shows {
		if !s.knows(name) && !slices.Contains(slices.Concat(s.unsure.searched, s.catalog.Customs(), s.link.reach.Customs()), name) {
			e := wire.Errorf("55000", `pgcarpool cannot tell whether dynamic SQL in an earlier transaction has set "%s"`, name)
			e.Hint = "Connect again. The node looks for that setting from now on."
			s.link.fail(e)
			s.unsure.told = true
			return true
		}
	}
	return false
}
