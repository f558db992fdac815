package merge

import (
	"strings"
	"unique"

	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// scope is all of a session that can change what a statement means, but for the flush.Style that each row brings.
type scope struct {
	login    backend.Login
	settings settings.Set // those of its flushes
	dialect  sqltext.Dialect
	pathless bool // it stands for any search_path
	customs  bool // its statements may read custom settings
}

// withoutPath returns the pathless scope for one that sets search_path.
func (s scope) withoutPath() (scope, bool) {
	if _, set := s.settings.Get("search_path"); !set || s.pathless {
		return s, false
	}
	s.settings, s.pathless = s.settings.With("search_path", flush.NeutralPath), true
	return s, true
}

// scopes are a client's scope without its habits, with them, and with its custom settings too.
// Few inserts can read those, and each client may have its own.
type scopes struct {
	plain, habitual, custom unique.Handle[scope]
	planMode, path          string
	style                   flush.Style // which each of them has only if it does not share Neutral's plans
	schemas                 []string    // see parsePath
	tenant                  string      // see firstSchema
	customBytes             int
	compiles                bool // it has a setting for PL/pgSQL, which a backend would keep in what it compiles
	misleads                bool // its zone does

	last struct { // call of toFlush
		needs            needs
		studied, flushed unique.Handle[scope]
	}
}

// needs is what a flush's backend must have of its client's settings, beyond those under which a row's form was studied.
type needs struct {
	habits, customs bool
	style           bool // the plans of functions may hold it, and no statement can be prepared for each
}

func (n needs) with(v *verdict) needs {
	return needs{n.habits || !v.ignoresHabits, n.customs || v.plan.ReadsSettings, n.style || v.plan.Code != nil && v.plan.Code.HoldsStyle}
}

// toFlush returns the scope in which to flush a row whose verdict was found in another, which is plain or its pathless twin.
func (s *scopes) toFlush(n needs, studied unique.Handle[scope]) unique.Handle[scope] {
	if last := &s.last; last.needs == n && last.studied == studied {
		return last.flushed
	}
	in := studied.Value()
	if n.customs {
		in = s.custom.Value()
	} else if n.habits {
		in = s.habitual.Value()
	}
	if studied != s.plain {
		in, _ = in.withoutPath()
	}
	if n.style && s.style.SharesPlans() {
		in.settings = s.style.Over(in.settings)
	}
	s.last.needs, s.last.studied, s.last.flushed = n, studied, unique.Make(in)
	return s.last.flushed
}

// Queues keep their scopes alive, and are bounded only in number. So an insert that may read more custom settings than this passes through.
const maxCustomBytes = 8 << 10

// inertSettings do not change what an insert stores or returns.
var inertSettings = []string{
	"application_name", "idle_in_transaction_session_timeout", "idle_session_timeout", "transaction_timeout",
	"tcp_keepalives_idle", "tcp_keepalives_interval", "tcp_keepalives_count", "tcp_user_timeout",
}

// flushSettings replace the client's own on a flush.
var flushSettings = []settings.Param{
	{Name: "plan_cache_mode", Value: flush.GenericPlans},
	{Name: "jit", Value: "off"},
	{Name: "enable_seqscan", Value: "off"}, // a plan made while a parent table is small must last
}

func newScopes(login backend.Login, values settings.Set, dialect sqltext.Dialect, limits Limits) scopes {
	// No merged statement resets a setting, so clients with different startup parameters can share a flush's backend.
	var given settings.Set
	login.Startup, given = login.Startup.Split(settings.Movable)
	if _, moved := given.Get(settings.Role); moved && login.StartRole != "" {
		given, login.StartRole = given.With(settings.Role, login.StartRole), ""
	}
	values = given.Overlay(values)

	var s scopes
	s.path, _ = values.Get("search_path")
	s.schemas, s.tenant = parsePath(s.path), firstSchema(s.path)
	if s.style = flush.StyleOf(values); s.style.SharesPlans() {
		values = flush.Neutral.Over(values)
	}
	s.misleads = s.style.Zone().Misleads()
	s.planMode, _ = values.Get("plan_cache_mode")
	for _, name := range inertSettings {
		values = values.Without(name)
	}
	values = values.WithAll(flushSettings...).WithAll(limits.settings()...)
	s.custom = unique.Make(scope{login: login, settings: values, dialect: dialect, customs: true})
	for name, value := range values.All() {
		if settings.IsCustom(name) {
			s.compiles = s.compiles || strings.HasPrefix(name, "plpgsql.")
			s.customBytes += len(name) + len(value)
			values = values.Without(name)
		}
	}
	s.habitual = unique.Make(scope{login: login, settings: values, dialect: dialect})
	s.plain = unique.Make(scope{login: login, settings: withoutHabits(values), dialect: dialect})
	return s
}
