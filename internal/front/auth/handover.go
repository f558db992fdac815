package auth

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// ConsoleLogin is a remembered login, as the node's next process inherits it. It holds a secret.
type ConsoleLogin struct {
	Console, User string
	System, Query string // the cluster that admitted it, and the auth-query
	At            time.Time

	Asked                     backend.Method
	Secret, Verifier          []byte
	Available, Needed, Barred bool
}

// ConsoleLogins returns those that would work without the database.
func (g *Gate) ConsoleLogins() (all []ConsoleLogin) {
	for name, r := range g.consoles {
		for user := range r.console.byUser.Range {
			if f := r.console.recall(user.(string)); f != nil {
				all = append(all, ConsoleLogin{
					name, user.(string), f.system, r.live.query, f.at,
					f.asked, f.secret.Export(), f.stored.verifier.Export(), f.stored.available, f.stored.needed, f.stored.barred,
				})
			}
		}
	}
	return all
}

// InheritConsoleLogins leaves out those that other settings might not have admitted.
func (g *Gate) InheritConsoleLogins(all []ConsoleLogin) {
	for _, l := range all {
		if r := g.consoles[l.Console]; r != nil && r.db.System() == l.System && r.live.query == l.Query {
			stored := storedPassword{available: l.Available, entry: entry{password.ParseVerifier(string(l.Verifier)), l.Needed, l.Barred}}
			r.console.byUser.Store(l.User, &findings{asked: l.Asked, stored: stored, secret: password.Import(l.Secret), system: l.System, at: l.At})
		}
	}
}
