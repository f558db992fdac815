package session

import (
	"slices"
	"strings"

	"pgcarpool/internal/session/hint"
)

// absence is the custom settings that the database's definitions name and that one backend does not have. A scrub's test
// looks for them, so that a client keeps one that was made where the hint did not expect it.
type absence struct {
	names []string
	size  int         // of the names, in bytes
	among int         // how many the catalog knew
	read  hint.Moment // zero if they must be read again
}

// readAbsent brings the absence of an idle backend up to date. It fails only if the backend is lost.
func (s *session) readAbsent() error {
	l, now := s.link, hint.Now()
	if l.absent.read != 0 && now-l.absent.read < hint.MaxAge && l.absent.among == len(s.catalog.Customs()) {
		return nil
	}
	_ = s.catalog.Survey(s.askCatalog, 0) // the names that are known must do
	customs := s.catalog.Customs()
	l.absent = absence{among: len(customs), read: now}
	if list := strings.Join(customs, " "); list != "" {
		rows, _ := s.askCatalog("SELECT n FROM string_to_table($1, ' ') n WHERE current_setting(n, true) IS NULL", list)
		l.absent.names, l.absent.size = slices.Concat(rows...), len(list)
	}
	if l.broken != nil {
		return errBackendLost
	}
	return nil
}

// loadedLibrary reports whether a library has defined one of the absent settings, which trips a test though nothing is left.
func (s *session) loadedLibrary() bool {
	rows, _ := s.askCatalog("SELECT FROM string_to_table($1, ' ') n WHERE 'NO_SHOW_ALL' <> ALL (pg_settings_get_flags(n))",
		strings.Join(s.link.absent.names, " "))
	return len(rows) > 0
}

// unlessForbidden returns the error of a survey, unless that has failed for want of a right.
func unlessForbidden(err error) error {
	if !isRefusal(err) || asServerError(err).Class() != "42" {
		return err
	}
	return nil
}
