package auth

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/password"
	"pgcarpool/internal/recent"
	"pgcarpool/internal/wire"
)

// authority answers the questions on which a login depends.
type authority interface {
	// try returns the method by which the database admits a login. For a login
	// without a secret, that is the method which it asks for.
	try(context.Context, backend.Login) (backend.Method, error)
	lookUp(ctx context.Context, user string) (storedPassword, error)
	// doubt says that a password was wrong, perhaps because an answer was out of date.
	doubt(user string)
}

type storedPassword struct {
	available bool              // the proxy may read stored passwords
	verifier  password.Verifier // zero if the role has no valid one
}

const (
	maxCached = 10000 // logins, and stored passwords

	codeBadEncoding = "22021"

	mayReadSQL = "SELECT pg_catalog.bool_and(pg_catalog.has_column_privilege('pg_catalog.pg_authid', c, 'SELECT')) " +
		"FROM pg_catalog.unnest('{rolname,rolpassword,rolvaliduntil}'::pg_catalog.text[]) c"
	storedSQL = "SELECT rolpassword FROM pg_catalog.pg_authid " +
		"WHERE rolname = $1 AND (rolvaliduntil IS NULL OR rolvaliduntil >= pg_catalog.now())"
)

// liveAuthority asks the database, once for all clients that want the same
// answer. The pool bounds the time of each load.
type liveAuthority struct {
	db      Database
	query   string // the operator's, or ""
	logins  recent.Cache[backend.Login, backend.Method]
	stored  recent.Cache[string, password.Verifier]
	mayRead recent.Cache[struct{}, bool]
	warned  atomic.Bool
	checks  *prometheus.CounterVec
	log     *slog.Logger
}

func newLiveAuthority(db Database, query string, reg prometheus.Registerer, log *slog.Logger) *liveAuthority {
	l := &liveAuthority{db: db, query: query, log: log}
	l.checks = promauto.With(reg).NewCounterVec(prometheus.CounterOpts{
		Name: "pgcarpool_login_checks_total", Help: "Trial logins and password look-ups sent to the database.",
	}, []string{"kind"})
	age := db.LoginCache()
	l.logins.MaxAge, l.logins.Capacity, l.logins.Load = age, maxCached, l.loadLogin
	l.mayRead.MaxAge, l.mayRead.Capacity, l.mayRead.Load = age, 1, l.loadMayRead
	// A look-up is far cheaper than a login, and a stale one turns a new password away.
	l.stored.MaxAge, l.stored.Capacity, l.stored.Load = age/5, maxCached, l.loadStored
	return l
}

func (l *liveAuthority) try(ctx context.Context, login backend.Login) (backend.Method, error) {
	return l.logins.Get(ctx, login)
}

func (l *liveAuthority) loadLogin(login backend.Login) (backend.Method, error) {
	l.checks.WithLabelValues("login").Inc()
	used, err := l.db.Verify(context.Background(), login)
	if refusal, ok := errors.AsType[*backend.Refusal](err); ok && refusal.Unfit && login.Secret.IsZero() {
		return refusal.Method, nil
	}
	return used, err
}

func (l *liveAuthority) lookUp(ctx context.Context, user string) (found storedPassword, err error) {
	found.available = l.query != ""
	if !found.available {
		found.available, err = l.mayRead.Get(ctx, struct{}{})
	}
	if found.available {
		found.verifier, err = l.stored.Get(ctx, user)
	}
	return found, err
}

func (l *liveAuthority) loadMayRead(struct{}) (bool, error) {
	answer, err := l.lastColumn(mayReadSQL)
	if err == nil && answer != "t" && !l.warned.Swap(true) {
		l.log.Warn("the upstream URL's user may not read pg_authid, so clients must send passwords as text, over TLS or loopback; set --auth-query to use SCRAM")
	}
	return answer == "t", err
}

func (l *liveAuthority) loadStored(user string) (password.Verifier, error) {
	query := l.query
	if query == "" {
		query = storedSQL
	}
	stored, err := l.lastColumn(query, user)
	return password.ParseVerifier(stored), err
}

// lastColumn returns the last value of a query's first row, or "". A failure
// refuses the login: it must never lead to a weaker method.
func (l *liveAuthority) lastColumn(sql string, args ...string) (string, error) {
	l.checks.WithLabelValues("lookup").Inc()
	rows, err := l.db.QueryOwn(context.Background(), sql, args...)
	if wire.HasCode(err, codeBadEncoding) {
		return "", nil // no role has a name that is not valid text
	}
	if err != nil {
		l.log.Error("the password look-up failed", "error", err)
		return "", wire.Fatalf("57P03", "the proxy could not look up the password; its log gives the cause")
	}
	if len(rows) == 0 || len(rows[0]) == 0 {
		return "", nil
	}
	return rows[0][len(rows[0])-1], nil
}

func (l *liveAuthority) doubt(user string) { l.stored.Doubt(user) }

// CanLookUp tries the password look-up on the proxy's own role. It reports
// whether a look-up is available, which clients need in order to use SCRAM, and whether it found a password.
func (g *Gate) CanLookUp(ctx context.Context) (available, found bool, err error) {
	stored, err := g.live.lookUp(ctx, g.db.Own().User)
	return stored.available, stored.verifier.IsSCRAM() || stored.verifier.IsMD5(), err
}
