package session

import (
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// The server tests the right to the schema of a variable's type only when it compiles the function. So that serves another
// client only if no role has lost such a schema since. Mostly none is withheld at all.

// withheldSQL takes the OIDs of types, and the names of roles. It returns a hash of the schemas with one of those that a role may not use, or NULL.
const withheldSQL = `SELECT pg_catalog.sum(pg_catalog.hashtext(pg_catalog.concat(n.oid, ' ', r.oid))) FROM pg_catalog.pg_namespace n,
  (SELECT pg_catalog.to_regrole(pg_catalog.quote_ident(pg_catalog.unnest(%[2]s)))::pg_catalog.oid) r(oid)
WHERE n.oid OPERATOR(pg_catalog.=) ANY (ARRAY(SELECT typnamespace FROM pg_catalog.pg_type WHERE oid OPERATOR(pg_catalog.=) ANY ('{%[1]s}')))
  AND NOT pg_catalog.has_schema_privilege(r.oid, n.oid, 'USAGE')`

// withheld has the answers to withheldSQL in a database, by a hash of the question.
type withheld struct {
	mu      sync.Mutex
	answers map[uint64]withheldAnswer
}

type withheldAnswer struct {
	text  string
	since plain.Moment
}

// since takes an answer, and returns from when it has been the same.
func (w *withheld) since(question, answer string) plain.Moment {
	const most = 4096
	w.mu.Lock()
	defer w.mu.Unlock()
	key := xxhash.Sum64String(question)
	if w.answers[key].text != answer {
		if w.answers == nil || len(w.answers) >= most {
			w.answers = map[uint64]withheldAnswer{}
		}
		w.answers[key] = withheldAnswer{answer, plain.Now()}
	}
	return w.answers[key].since
}

// keepsRights reports whether the types that an idle backend keeps could still be looked up at some time after since.
func (s *session) keepsRights(kept *compiled, since plain.Moment) bool {
	if kept.typeOIDs == nil || kept.rightsAt > since {
		return true
	}
	kept.rightsAt = plain.Now()
	types := []byte("0")
	for _, oid := range slices.Sorted(slices.Values(kept.typeOIDs)) {
		types = fmt.Append(types, ",", oid)
	}
	question := fmt.Sprintf(withheldSQL, types, textArray(slices.Sorted(slices.Values(kept.roles))))
	rows, err := s.askCatalog(question)
	if err != nil || len(rows) == 0 {
		return false
	}
	return s.catalog.withheld.since(question, rows[0][0]) < kept.typedAt || rows[0][0] == ""
}

// noteDeclared takes the verdict on a statement that may compile functions with types of their own.
func (s *session) noteDeclared(kept *compiled, v *plain.Verdict) {
	if kept.typedAt == 0 {
		kept.typedAt = s.leasedAt
	}
	role, _ := s.env.settings.Get("role")
	user, _ := s.env.settings.Get("session_authorization")
	for _, name := range slices.Concat([]string{s.client.Login.User, s.link.defaultRole, role, user}, v.Roles, s.link.work.reach.Roles) {
		if name != "" && name != plain.Unknown && name != settings.Unset && !slices.Contains(kept.roles, name) {
			kept.roles = append(kept.roles, name)
		}
	}
	for _, oid := range v.Typed {
		if !slices.Contains(kept.typeOIDs, oid) {
			kept.typeOIDs = append(kept.typeOIDs, oid)
		}
	}
}
