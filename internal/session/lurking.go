package session

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/upstream/barrier"
)

// No proof sees a temporary object. If one carries code, as a view or a trigger does, any statement with a name in it may skip a row.

// lurking says whether a session has such an object.
type lurking uint8

const (
	nothingLurks lurking = iota
	mayLurk              // it has run what could make one
	lurks                // and has a temporary schema
)

// noteLurking follows a transaction whose state has been saved.
func (s *session) noteLurking() {
	attaches := func(v *plain.Verdict) bool {
		return v.Kinds.Has(plain.Attaches|plain.Latent|plain.Lingers) || v.Kinds.Has(plain.Unseen) && (!v.Unread || s.owns())
	}
	if s.holds&(carry.Owns|carry.Temporary|carry.Unread) == 0 {
		s.lurking = nothingLurks
	} else if s.lurking == nothingLurks && slices.ContainsFunc(s.link.Work.Reach.Verdicts, attaches) {
		s.lurking = mayLurk
	}
}

// seekLurking asks an idle backend, where the answer could spare a wait for the standby. It fails only if the backend is lost.
func (s *session) seekLurking(n need) error {
	if s.lurking != mayLurk || !barrier.MarksMatter(s.link.Conn) || n.first != nil && s.resolve(n.first, n.params).Kinds.Has(reach.HiddenSkips) {
		return nil
	}
	rows, err := s.link.Ask(relay.Query{SQL: "SELECT pg_catalog.pg_my_temp_schema()"})
	switch {
	case s.link.Broken != nil:
		return relay.ErrLost
	case err != nil:
	case rows[0][0] == "0":
		s.lurking = nothingLurks
	default:
		s.lurking = lurks
	}
	return nil
}

// lurkingSkips returns what a statement may do beyond its verdict.
func (s *session) lurkingSkips(v *plain.Verdict) plain.Kinds {
	if s.lurking != nothingLurks && reach.RestsOnDefinitions(v) {
		return plain.SkipsWithin
	}
	return 0
}
