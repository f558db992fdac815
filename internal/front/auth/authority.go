package auth

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/recent"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
)

// authority answers the questions on which a login depends.
type authority interface {
	// try returns how the database admits a login. For a login
	// without a secret, that may be only the method which it asks for.
	try(context.Context, backend.Login) (logins.Admission, error)
	lookUp(ctx context.Context, user string) (storedPassword, error)
}

type storedPassword struct {
	available  bool // the proxy may read stored passwords
	recalled   bool // from an earlier login, so it may have changed
	iterations int  // that a new SCRAM password would have, or 0
	entry
}

// entry is what the look-up has found of a role.
type entry struct {
	verifier password.Verifier // zero if the role has no valid one
	needed   bool              // it has a password, though that may have expired
	barred   bool              // the operator's query leaves it out
}

// admits reports whether nothing in s speaks against a secret with which a client has got in.
func (s storedPassword) admits(secret backend.Secret) bool {
	if secret.IsZero() {
		return !s.barred && (secret != password.Unset || !s.needed)
	}
	return !s.available || s.verifier.Matches(secret)
}

const (
	maxCached = 10000 // logins, and stored passwords

	// mayReadSQL names the role, so that it fails for one that has been dropped.
	mayReadSQL = "SELECT pg_catalog.bool_and(pg_catalog.has_column_privilege(CURRENT_USER, 'pg_catalog.pg_authid', c, 'SELECT')) " +
		"FROM pg_catalog.unnest('{rolname,rolpassword,rolvaliduntil}'::pg_catalog.text[]) c"
	storedSQL = "SELECT CASE WHEN rolpassword IS NULL THEN '" + noPassword + "' WHEN rolvaliduntil < pg_catalog.now() THEN 'expired' " +
		"ELSE rolpassword END FROM pg_catalog.pg_authid WHERE rolname = $1"

	noPassword = "none"   // a look-up's answer for a role that may log in, and has no stored password
	unsaid     = "unsaid" // stands for the NULL that PgBouncer's query gives both for no password and for an expired one
)

// liveAuthority asks the database, once for all clients that want the same
// answer. The pool bounds the time of each load.
type liveAuthority struct {
	db      Database
	query   string // the operator's, or ""
	stamps  recent.Cache[backend.Login, logins.Stamp]
	logins  recent.Cache[stamped[backend.Login], logins.Admission]
	stored  recent.Cache[stamped[string], entry]
	mayRead recent.Cache[struct{}, bool]
	warned  atomic.Bool
	checks  *prometheus.CounterVec
	log     *slog.Logger
}

// stamped is the key of an answer that holds only while its role has the stamp.
type stamped[K comparable] struct {
	key   K
	stamp logins.Stamp
}

// stampedAuthority is a liveAuthority for one attempt.
type stampedAuthority struct {
	*liveAuthority
	stamp   logins.Stamp
	arrived time.Time
}

func newLiveAuthority(db Database, query string, reg prometheus.Registerer, log *slog.Logger) *liveAuthority {
	l := &liveAuthority{db: db, query: query, log: log}
	l.checks = promauto.With(reg).NewCounterVec(prometheus.CounterOpts{
		Name: "pgcarpool_login_checks_total", Help: "Trial logins, password look-ups and checks for changed roles sent to the database.",
	}, []string{"kind"})
	age := db.LoginCache()
	l.stamps.MaxAge, l.stamps.Capacity, l.stamps.Load = age, maxCached, l.loadStamp
	l.stamps.Stagger = func() time.Duration { return stagger(db.Trip()) }
	l.logins.MaxAge, l.logins.Capacity, l.logins.Load = age, maxCached, l.loadLogin
	l.mayRead.MaxAge, l.mayRead.Capacity, l.mayRead.Load = age, 1, l.loadMayRead
	l.stored.MaxAge, l.stored.Capacity, l.stored.Load = age, maxCached, l.loadStored
	l.logins.Stretch, l.stored.Stretch = db.LoginStretch, db.LoginStretch
	return l
}

// stagger returns how soon a stamp may follow one that is under way. To wait for a distant server's answer would cost a login half a round trip more.
func stagger(trip time.Duration) time.Duration {
	const near, inFlight = 2 * time.Millisecond, 8
	if trip < near {
		return 0
	}
	return trip / inFlight
}

// since returns an authority that knows of every change made to a login's identity, rights and defaults before
// a time. That takes a query, which all attempts that have arrived by its start share.
func (l *liveAuthority) since(ctx context.Context, login backend.Login, arrived time.Time) (stampedAuthority, error) {
	stamp, err := l.stamps.GetSince(ctx, login, arrived)
	return stampedAuthority{l, stamp, arrived}, err
}

func (l *liveAuthority) loadStamp(login backend.Login) (logins.Stamp, error) {
	l.checks.WithLabelValues("stamp").Inc()
	stamp, err := l.db.Stamp(context.Background(), login.Database, login.User)
	if e, ok := errors.AsType[*wire.Error](err); err == nil || ok && (e.Code == "53300" || e.Code == "57P03") {
		return stamp, err
	}
	l.log.Error("the look-up of a role failed", "error", err) // which may name the proxy's own role
	return stamp, wire.Fatalf("57P03", "the proxy could not look up the role; its log gives the cause")
}

// try takes an earlier trial for this one only if the stamp and the look-up show all that the server would test.
func (l stampedAuthority) try(ctx context.Context, login backend.Login) (logins.Admission, error) {
	if !login.Secret.IsZero() { // the server tests a role after its password, for which a client may take its time
		var err error
		if l, err = l.since(ctx, backend.Login{Database: login.Database, User: login.User}, time.Now()); err != nil {
			return logins.Admission{}, err
		}
	}
	key := stamped[backend.Login]{login, l.stamp}
	admission, err := l.logins.Get(ctx, key)
	admits := err == nil && (admission.Method == backend.Trust || admission.Supplied || !login.Secret.IsZero())
	if admits && (login.Secret.IsText() || !l.stamp.Rights.Known()) {
		return l.logins.GetSince(ctx, key, l.arrived)
	}
	return admission, err
}

func (l *liveAuthority) loadLogin(login stamped[backend.Login]) (logins.Admission, error) {
	l.checks.WithLabelValues("login").Inc()
	admission, err := l.db.Verify(context.Background(), login.key, login.stamp)
	return orAsked(admission, err, login.key)
}

// orAsked turns the end of a trial that had no secret to give into the method that the database asked for.
func orAsked(admission logins.Admission, err error, login backend.Login) (logins.Admission, error) {
	if refusal, ok := errors.AsType[*backend.Refusal](err); ok && refusal.Unfit && login.Secret.IsZero() {
		return logins.Admission{Method: refusal.Method}, nil
	}
	return admission, err
}

func (l stampedAuthority) lookUp(ctx context.Context, user string) (found storedPassword, err error) {
	found.iterations = l.stamp.Iterations
	found.available = l.query != ""
	if !found.available {
		found.available, err = l.mayRead.Get(ctx, struct{}{})
	}
	if !found.available {
		return found, err
	}
	var since time.Time
	if l.query != "" || l.stamp.Password == "" { // the stamp would not show a change
		since = l.arrived
	}
	found.entry, err = l.stored.GetSince(ctx, stamped[string]{user, l.stamp}, since)
	return found, err
}

func (l *liveAuthority) loadMayRead(struct{}) (bool, error) {
	answer, err := l.lastColumn(mayReadSQL)
	if err == nil && answer != "t" && !l.warned.Swap(true) {
		l.log.Warn("the upstream URL's user may not read pg_authid, so clients must send passwords as text, over TLS or loopback; set --auth-query to use SCRAM")
	}
	return answer == "t", err
}

func (l *liveAuthority) loadStored(user stamped[string]) (entry, error) {
	query, err := l.safeQuery()
	if err != nil {
		return entry{}, l.lookUpFailed(err)
	}
	stored, err := l.lastColumn(cmp.Or(query, storedSQL), user.key)
	if stored == unsaid && user.stamp.Validity == logins.Unexpired {
		stored = noPassword
	}
	found := entry{needed: stored != "" && stored != noPassword, barred: stored == "" && l.query != ""}
	if user.stamp.Validity != logins.Expired { // which the operator's query may not test
		found.verifier = password.ParseVerifier(stored)
	}
	return found, err
}

// lastColumn returns the last value of a query's first row, or "". A failure
// refuses the login: it must never lead to a weaker method.
func (l *liveAuthority) lastColumn(sql string, args ...string) (string, error) {
	l.checks.WithLabelValues("lookup").Inc()
	rows, err := l.db.QueryOwn(context.Background(), sql, args...)
	if wire.HasCode(err, logins.CodeBadEncoding) {
		return "", nil // no role has a name that is not valid text
	}
	if err != nil {
		return "", l.lookUpFailed(err)
	}
	if len(rows) == 0 || len(rows[0]) == 0 {
		return "", nil
	}
	row := rows[0]
	if len(row) > 1 && row[0] != "" { // as PgBouncer's query gives a role's name, and its password or NULL
		return cmp.Or(row[len(row)-1], unsaid), nil
	}
	return row[len(row)-1], nil
}

func (l *liveAuthority) lookUpFailed(cause error) error {
	l.log.Error("the password look-up failed", "error", cause)
	return wire.Fatalf("57P03", "the proxy could not look up the password; its log gives the cause")
}

// judge is a pool.Judge.
func (l *liveAuthority) judge(ctx context.Context, login backend.Login) (valid func(backend.Secret) bool, err error) {
	now, err := l.since(ctx, login, time.Now())
	if err != nil {
		return nil, err
	}
	stored, err := now.lookUp(ctx, login.User)
	return stored.admits, err
}

// CanLookUp tries the password look-up on the default upstream's own role. It reports
// whether a look-up is available, which clients need in order to use SCRAM, and whether it found a password.
func (g *Gate) CanLookUp(ctx context.Context) (available, found bool, err error) {
	stored, err := stampedAuthority{liveAuthority: g.fallback.live}.lookUp(ctx, g.fallback.db.Own().User)
	return stored.available, stored.verifier.IsSCRAM() || stored.verifier.IsMD5(), err
}
