package session

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// The server reads a statement's literals anew, under the present settings, once its plan has ended. It may do so at any use,
// so the node may be early, but should not be late.

// redateAhead does for a request's first statement what would later need a second backend. It fails only if the backend is lost.
func (s *session) redateAhead(n need) error {
	if n.first == nil || !n.runs {
		return nil
	}
	if n.first != &s.query && s.isDated(n.first) {
		s.redate(n.first, s.askCatalog)
	}
	for _, c := range s.summaryOf(n.first).Commands {
		if st := s.statements.Named[c.Name]; c.Verb == classify.Execute && c.Index == 0 && st != nil && s.isDated(st) {
			s.redate(st, s.askCatalog)
		}
	}
	if len(s.statements.Named) > 0 && adjusts(s.resolve(n.first, n.params)) {
		s.noteHorizon(s.askCatalog)
	}
	if s.link.Broken != nil {
		return relay.ErrLost
	}
	return nil
}

// askIfFree is a catalog.Ask for a client whose request is under way. It has no rows if a backend would have to be waited for.
func (s *session) askIfFree(sql string, args ...string) ([][]string, error) {
	if ready, _ := s.m.pool.Aside(s.client.Login); !ready {
		return nil, nil
	}
	s.link.StopIdleTimer()
	rows, err := s.aside()(sql, args...)
	if s.signals.Cancelled() { // it may have met an idle backend
		s.link.Fail(sqlerr.Cancelled())
	}
	return rows, err
}

// redate comes ahead of each use of a statement. It does not lex the text again.
func (s *session) redate(st *prepared.Statement, ask catalog.Ask) {
	if !s.isDated(st) {
		s.noteUse(st)
		return
	}
	now := s.reading()
	if !s.isRedefined(st) {
		if !s.isOutdated(st, ask) {
			return
		}
		now.Used = st.Used
	}
	for _, name := range lexingSettings {
		value, _ := st.Parsing.Get(name)
		now.Parsing = now.Parsing.With(name, value)
	}
	now.Lookup = st.Lookup
	st.Reading, st.Kept = now, 0
}

func (s *session) use() prepared.Use {
	return prepared.Use{At: plain.Now(), Lookup: s.lookup()}
}

// noteUse follows a use under the settings of the statement's Parse.
func (s *session) noteUse(st *prepared.Statement) {
	if !st.Classified || st.Summary.Strings {
		st.Used = s.use()
	}
}

// isRedefined reports whether DDL is known to have changed what a statement uses.
func (s *session) isRedefined(st *prepared.Statement) bool {
	if st.Changes == s.catalog.Changes() {
		return false
	}
	v := s.resolve(st, nil)
	return !v.Unread && v.Proved() >= st.At
}

// isOutdated looks for what ends a plan and changes no proof.
func (s *session) isOutdated(st *prepared.Statement, ask catalog.Ask) bool {
	last, now := st.Used, s.use()
	hasCopy := s.statements.Copy(st) >= prepared.Unchecked || s.link.Unnamed == st // which sees to that itself
	if s.txn.Failed() || last.Lookup == now.Lookup && now.Lookup.Exact() && (hasCopy || last.At > s.leasedAt) || !s.hasTimeLiteral(st) {
		return false
	}
	now.Lookup = s.exactLookup(now.Lookup)
	paths := [][]string{s.searched(last.Lookup), s.searched(now.Lookup)}
	moved := !slices.Equal(paths[0], paths[1])
	if !moved {
		paths = nil
	}
	ended := !last.Lookup.Exact() || !now.Lookup.Exact() || last.Lookup.Temporary != now.Lookup.Temporary || s.history.Discarded > last.At
	row := s.askOutdated(ask, s.resolve(st, nil).Relations(), cmp.Or(last.Horizon, noHorizon), paths)
	if row == nil {
		if ended = ended || moved; ended { // or else the next use asks for the same span
			st.Used = now
		}
		return ended
	}
	unseen := row[2] != "" && row[2] != st.Maintained // its age alone would not do: a slow answer makes it seem newer
	now.Horizon, st.Maintained = row[0], row[2]
	st.Used = now
	age, _ := time.ParseDuration(row[3] + "s")
	return ended || row[1] == "t" || unseen && plain.Now()-plain.Moment(age) > last.At
}

const noHorizon = "0"

// noteHorizon comes ahead of a statement that may make others dated. Only the server knows which transactions are newer than that.
func (s *session) noteHorizon(ask catalog.Ask) {
	var row []string
	for _, st := range s.statements.Named {
		if st.Used.Horizon != "" {
			continue
		}
		if !s.hasTimeLiteral(st) {
			st.Used.Horizon = noHorizon
			continue
		}
		if row == nil {
			if row = s.askOutdated(ask, nil, noHorizon, nil); row == nil {
				return
			}
		}
		st.Used.Horizon = row[0]
	}
}

// askOutdated returns the row of prepared.OutdatedSQL, or nil.
func (s *session) askOutdated(ask catalog.Ask, relations []uint32, horizon string, paths [][]string) []string {
	if s.catalog.IsForbidden() {
		return nil
	}
	oids := "{" + strings.ReplaceAll(strings.Trim(fmt.Sprint(relations), "[]"), " ", ",") + "}"
	names, _ := json.Marshal(append([][]string{}, paths...))
	rows, err := ask(prepared.OutdatedSQL, oids, horizon, hex.EncodeToString(names))
	if err != nil || len(rows) == 0 {
		return nil
	}
	return rows[0]
}

// exactLookup asks for the path and the role if the transaction may have changed them. SHOW takes no snapshot.
func (s *session) exactLookup(in prepared.Lookup) prepared.Lookup {
	if in.Exact() || !s.link.Bound {
		return in
	}
	exact := prepared.Lookup{Temporary: in.Temporary}
	for name, value := range map[string]*string{settings.SearchPath: &exact.Path, settings.Role: &exact.Role, settings.SessionAuthorization: &exact.User} {
		rows, _ := s.askAhead("SHOW "+name, false)
		if len(rows) == 0 {
			return in
		}
		*value = rows[0][0]
	}
	if exact.Path == "" {
		exact.Path = `""`
	}
	return exact
}

// searched returns a lookup's role, and then the names on its path in their order.
func (s *session) searched(in prepared.Lookup) []string {
	role := in.Role
	if role == "" && in.User == "" {
		role = s.link.defaults.Role
	}
	if role == "" || role == noRole || role == settings.Unset {
		role = cmp.Or(in.User, s.client.Login.User)
	}
	names := append([]string{settings.RoleName(role)}, plain.SchemasIn(cmp.Or(in.Path, s.link.defaults.Path))...)
	for i, name := range names {
		if name == "$user" {
			names[i] = names[0]
		}
	}
	return names
}

func (s *session) hasTimeLiteral(st *prepared.Statement) bool {
	return s.mayHaveTime(st) && classify.HasTimeLiteral(st.SQL, s.env.Dialect)
}
