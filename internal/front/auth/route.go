package auth

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgcarpool/pgcarpool/internal/front/rolemap"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// ConsoleDatabase is the name under which clients reach the console. With a dot and an upstream's name behind it, that
// of a further upstream. Such a login is checked against the database in the upstream's URL.
const ConsoleDatabase = "pgcarpool"

// Route is a name that clients may ask for, and the database that it stands for.
type Route struct{ Name, Database string }

// UnmarshalText reads NAME or NAME=DATABASE.
func (r *Route) UnmarshalText(text []byte) error {
	var aliased bool
	if r.Name, r.Database, aliased = strings.Cut(string(text), "="); !aliased {
		r.Database = r.Name
	}
	for _, name := range []string{r.Name, r.Database} {
		if name == "" || len(name) > maxName || name != strings.TrimSpace(name) || strings.ContainsAny(name, `"=*`) {
			return fmt.Errorf("%q is not NAME or ALIAS=DATABASE, with names of up to 63 bytes that have no quotes, * or surrounding space", text)
		}
	}
	if first, _, _ := strings.Cut(r.Name, "."); first == ConsoleDatabase {
		return fmt.Errorf("%q is kept for the console", r.Name)
	}
	return nil
}

func (r Route) String() string {
	if r.Name == r.Database {
		return r.Name
	}
	return r.Name + "=" + r.Database
}

// Upstream is one place to which a gate leads.
type Upstream struct {
	Name      string
	Config    Config // of which Query, Databases and RoleMap count
	DB        Database
	Candidate func(own bool) (pool.Candidate, bool) // may be nil
	Metrics   prometheus.Registerer
	Log       *slog.Logger
}

// realm is what a gate knows of one upstream's roles. Realms share nothing, since a name may be another's role in each.
type realm struct {
	index      int
	db         Database
	candidate  func(own bool) (pool.Candidate, bool)
	ownRefused atomic.Pointer[backend.Secret] // the last
	live       *liveAuthority
	console    consoleMemory

	rules    []rolemap.Rule
	warden   *rolemap.Warden // if there are any
	unmapped sync.Map        // the reasons that have been logged
}

// destination is where a client's name for a database leads.
type destination struct {
	*realm
	database string
	console  bool
}

func (g *Gate) add(index int, u Upstream) {
	r := &realm{index: index, db: u.DB, candidate: u.Candidate, live: newLiveAuthority(u.DB, u.Config.Query, u.Metrics, u.Log)}
	u.DB.SetJudge(r.live.judge)
	if r.rules = u.Config.RoleMap; len(r.rules) > 0 {
		r.warden = rolemap.NewWarden(u.DB, u.Log)
		u.DB.SetWarden(r.warden.Vet)
	}
	u.DB.OnOwnRefusal(func(refused backend.Secret) {
		r.ownRefused.Store(&refused)
		r.console.forget(u.DB.Own().User, refused)
	})
	if index == 0 {
		g.fallback, g.consoles[ConsoleDatabase] = r, r
	} else {
		g.consoles[ConsoleDatabase+"."+u.Name] = r
	}
	for _, route := range u.Config.Databases {
		g.routes[route.Name] = destination{realm: r, database: route.Database}
	}
}

// anyDatabase is what a standby asks for, and pg_basebackup before PostgreSQL 17, whatever its dbname.
const anyDatabase = "replication"

// isAmbiguous reports whether a client that copies a whole cluster does not say which of several it means.
func (g *Gate) isAmbiguous(name string, kind backend.Replication) bool {
	if _, listed := g.routes[name]; listed || kind != backend.Physical || name != anyDatabase {
		return false
	}
	for _, r := range g.consoles {
		if r != g.fallback && !r.isClusterOf(g.fallback) {
			return true
		}
	}
	return false
}

// isClusterOf reports whether two realms are known to be of one cluster. One that has reached no server yet is if they share a host.
func (r *realm) isClusterOf(other *realm) bool {
	if system := r.db.System(); system != "" {
		return system == other.db.System()
	}
	return slices.ContainsFunc(r.db.Hosts(), func(host string) bool { return slices.Contains(other.db.Hosts(), host) })
}

// objection returns why a client that has proved who it is may not go where its packet leads, or nil.
func (g *Gate) objection(s *startup, to destination) error {
	if g.isAmbiguous(s.database, s.replication) {
		e := wire.Fatalf("3D000", "physical replication does not say which of pgcarpool's clusters it means")
		e.Hint = `Connect to the cluster directly, or list "replication" among the databases of the upstream that should get such clients.`
		return e
	} else if !to.console && settings.WholeStartup(s.params).SlowsConnectionCheck() {
		return settings.RefuseConnectionCheck().WithSeverity("FATAL")
	}
	return nil
}

func (g *Gate) route(name string, kind backend.Replication) destination {
	if r := g.consoles[name]; r != nil && kind == backend.NoReplication {
		return destination{realm: r, database: r.db.Home(), console: true}
	}
	if to, listed := g.routes[name]; listed {
		return to
	}
	return destination{realm: g.fallback, database: name}
}
