package session

import (
	"regexp"

	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/flight"
	"github.com/pgcarpool/pgcarpool/internal/session/link"
)

// A Query from BEGIN to COMMIT has no place for beforeCommit. So where that may spare a read the wait for an absent
// standby, its COMMIT is sent by itself.

var lastCommit = regexp.MustCompile(`^(?i:commit|end)[ \t\r\n;]*$`)

// cutCommit takes the COMMIT off the current Query, which begins a transaction, and reports whether it has.
func (s *session) cutCommit() bool {
	query := &s.query
	text := s.summaryOf(query)
	if len(text.Commands) != 2 || !text.StartsWith(classify.Begin, classify.Start) || text.Commands[1].Verb != classify.Commit ||
		!s.env.ASCIISafe || !s.waitsThoughItReads(query) || !lastCommit.Match(query.SQL[text.Commands[1].Head:]) {
		return false
	}
	query.SQL, query.Classified = query.SQL[:text.Commands[1].Head], false
	return true
}

// forwardCutCommit ends such a Query, whose other statements have been queued.
func (s *session) forwardCutCommit() error {
	if err := s.link.Exchange(); err != nil {
		return err
	} else if !s.txn.Open() || s.link.Work.Flight.Stop != flight.Unstopped {
		return s.conclude()
	}
	s.link.Work.Flight, s.link.CaughtUp = link.InFlight{Request: flight.Request{Stage: flight.AtMessage}}, false
	s.query.SQL, s.query.Classified = []byte("COMMIT"), false
	return s.forwardQuery(false, false)
}
