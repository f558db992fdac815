package session

import (
	"slices"
	"strings"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/sqltext"
)

// A definition can be used and gone before anyone has read it. Where that cannot be ruled out, the session takes
// all the state that it can find, and the backend forgets its settings before it serves anyone else.

// sweep probes for every setting and channel.
func (s *session) sweep() error {
	l := s.link
	made, err := s.madeCustoms()
	if err != nil {
		return err
	}
	f, before := classify.Footprint{Effects: classify.AnySetting, Settings: made}, s.settings
	f.Add(&l.reach.Footprint)
	if err := s.probeSettings(&f); err != nil {
		return err
	}
	if s.settings != before && s.onlyRespelled(before) {
		l.conn.Adopt(before)
		s.setSettings(before)
	}
	return s.settleChannels(f.Effects | classify.Listens | classify.Notifies)
}

// madeCustoms returns those of the custom settings in the database's definitions that differ from their defaults.
// The server lists all others.
func (s *session) madeCustoms() ([]string, error) {
	names := s.catalog.Reading().Customs()
	if len(names) == 0 {
		return nil, nil
	}
	rows, err := s.ask(`SET LOCAL statement_timeout = 0; SELECT n FROM pg_catalog.unnest(` + textArray(names) + `) n
WHERE CASE WHEN 'NO_SHOW_ALL' = ANY (pg_catalog.pg_settings_get_flags(n))
  THEN pg_catalog.current_setting(n) <> pg_catalog.set_config(n, NULL, true) END`)
	return slices.Concat(rows...), err
}

// onlyRespelled reports whether the settings are the old ones as the server prints them, such as 5s for 5000.
// Those are worth keeping, since only clients with the same settings share batches.
func (s *session) onlyRespelled(old backend.Settings) bool {
	var tests []string
	respelled := old
	for name, was := range old.All() {
		if value, ok := s.settings.Get(name); ok && value != was {
			respelled = respelled.With(name, value)
			tests = append(tests, "pg_catalog.set_config("+sqltext.QuoteLiteral(name)+", "+sqltext.QuoteLiteral(was)+", true) = "+sqltext.QuoteLiteral(value))
		}
	}
	if respelled != s.settings {
		return false
	}
	rows, _ := s.ask("SELECT WHERE " + strings.Join(tests, " AND "))
	return len(rows) > 0
}

// scrub leaves a backend that is about to be released with no settings but those that the session knows.
func (s *session) scrub() {
	l := s.link
	if !l.stained || l.spoiled {
		return
	}
	_, err := s.ask("RESET SESSION AUTHORIZATION; RESET ROLE; RESET ALL")
	l.conn.Adopt(backend.Settings{})
	l.stained, l.spoiled = false, err != nil || s.configure(s.settings) != nil
}
