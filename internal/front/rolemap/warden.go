package rolemap

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/recent"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// Pool is what a Warden needs of that.
type Pool interface {
	QueryOften(ctx context.Context, sql string, args ...string) ([][]string, error)
	Expel(login backend.Login, clients []*pool.Told)
	Down() bool
	Patience(pool.Class) time.Duration
}

// Warden watches the clients that use another role's backends. The server sees only that role, so it would notice no
// revocation. It is safe for concurrent use.
type Warden struct {
	pool   Pool
	log    *slog.Logger
	rounds recent.Cache[struct{}, struct{}]

	// Only a round uses these.
	memberships string
	reviewed    time.Time

	mu      sync.Mutex
	clients map[pass]map[*pool.Told]bool
	shared  map[backend.Login]int // backend roles in their databases, by their clients
	polls   bool
}

// pass is a role's use of a backend role.
type pass struct {
	role    string // its OID
	backend backend.Login
}

const pollEvery = 500 * time.Millisecond

const (
	// membershipsSQL changes with each GRANT and REVOKE of a role.
	membershipsSQL = "SELECT pg_catalog.bit_xor(pg_catalog.hashtextextended(pg_catalog.concat(xmin, ctid), 0)) FROM pg_catalog.pg_auth_members"

	// barredSQL takes the OIDs of roles, backend roles and databases. It returns the place of each role that could not log in there, or not SET ROLE.
	barredSQL = `SELECT n - 1 FROM ROWS FROM (pg_catalog.unnest($1::pg_catalog.oid[]), pg_catalog.unnest($2::pg_catalog.oid[]), pg_catalog.unnest($3::pg_catalog.oid[]))
WITH ORDINALITY p (role, backend, database, n)
WHERE (EXISTS (SELECT FROM pg_catalog.pg_roles WHERE oid = role AND rolcanlogin) AND pg_catalog.has_database_privilege(role, database, 'CONNECT')
  AND pg_catalog.pg_has_role(role, backend, CASE WHEN pg_catalog.current_setting('server_version_num')::pg_catalog.int4 < 160000 THEN 'MEMBER' ELSE 'SET' END)) IS NOT TRUE`
)

// NewWarden has no client yet.
func NewWarden(p Pool, log *slog.Logger) *Warden {
	w := &Warden{pool: p, log: log, clients: map[pass]map[*pool.Told]bool{}, shared: map[backend.Login]int{}}
	w.rounds.MaxAge, w.rounds.Capacity, w.rounds.Load = time.Hour, 1, w.round
	return w
}

// Admit watches a client from now until leave is called, if its role may use the backend role's login.
func (w *Warden) Admit(ctx context.Context, own *backend.Defaults, shared backend.Login, client *pool.Told) (leave func(), admitted bool, err error) {
	p := pass{own.Role(), shared}
	w.note(p, client, true) // first, so that no later revocation is missed
	leave = func() { w.note(p, client, false) }
	barred, err := w.barred(ctx, []pass{p})
	if admitted = err == nil && len(barred) == 0; !admitted {
		leave()
	}
	return leave, admitted, err
}

func (w *Warden) note(p pass, client *pool.Told, comes bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	key := backend.Login{Database: p.backend.Database, User: p.backend.User}
	if !comes {
		if delete(w.clients[p], client); len(w.clients[p]) == 0 {
			delete(w.clients, p)
		}
		if w.shared[key]--; w.shared[key] == 0 {
			delete(w.shared, key)
		}
		return
	}
	if w.clients[p] == nil {
		w.clients[p] = map[*pool.Told]bool{}
	}
	w.clients[p][client] = true
	if w.shared[key]++; !w.polls {
		w.polls = true
		time.AfterFunc(pollEvery, w.poll)
	}
}

// poll covers the clients that keep a backend, and the changes that cost no membership.
func (w *Warden) poll() {
	_, _ = w.rounds.GetSince(context.Background(), struct{}{}, time.Now()) // while that fails, no client gets a backend
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.polls = len(w.clients) > 0; w.polls {
		time.AfterFunc(pollEvery, w.poll)
	}
}

// Vet comes ahead of each lease for a login's clients. It returns once all that have lost their membership by now have been expelled.
func (w *Warden) Vet(ctx context.Context, login backend.Login) error {
	w.mu.Lock()
	watched := w.shared[backend.Login{Database: login.Database, User: login.User}] > 0
	if w.mu.Unlock(); !watched {
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, w.pool.Patience(pool.Session))
	defer cancel()
	_, err := w.rounds.GetSince(limited, struct{}{}, time.Now())
	if err != nil && ctx.Err() == nil {
		return wire.Errorf("57P03", "the proxy could not check that this session's role still may use its backends; its log gives the cause")
	}
	return err
}

// round outwaits an outage, as a lease does. The pool takes a moment to notice one.
func (w *Warden) round(struct{}) (_ struct{}, err error) {
	began := time.Now()
	for down := began; ; time.Sleep(primary.RecoveryInterval) {
		if err = w.look(); err == nil {
			return struct{}{}, nil
		} else if w.pool.Down() {
			down = time.Now()
		}
		if time.Since(began) > w.pool.Patience(pool.Session) || time.Since(down) > 2*primary.CheckInterval {
			w.log.Warn("cannot check the roles of role-map", "error", err)
			return struct{}{}, err
		}
	}
}

func (w *Warden) look() error {
	began := time.Now()
	rows, err := w.pool.QueryOften(context.Background(), membershipsSQL)
	if err == nil && (rows[0][0] != w.memberships || began.Sub(w.reviewed) >= pollEvery) {
		if err = w.review(); err == nil {
			w.memberships, w.reviewed = rows[0][0], began
		}
	}
	return err
}

func (w *Warden) review() error {
	w.mu.Lock()
	passes := slices.Collect(maps.Keys(w.clients))
	w.mu.Unlock()
	barred, err := w.barred(context.Background(), passes)
	for _, p := range barred {
		w.mu.Lock()
		clients := slices.Collect(maps.Keys(w.clients[p]))
		w.mu.Unlock()
		w.pool.Expel(p.backend, clients)
	}
	return err
}

func (w *Warden) barred(ctx context.Context, passes []pass) (barred []pass, err error) {
	array := func(of func(pass) string) string {
		oids := make([]string, len(passes))
		for i, p := range passes {
			oids[i] = of(p)
		}
		return "{" + strings.Join(oids, ",") + "}"
	}
	rows, err := w.pool.QueryOften(ctx, barredSQL, array(func(p pass) string { return p.role }),
		array(func(p pass) string { return p.backend.Defaults.Role() }), array(func(p pass) string { return p.backend.Defaults.Database() }))
	for _, row := range rows {
		place, _ := strconv.Atoi(row[0]) // the server has printed an integer
		barred = append(barred, passes[place])
	}
	return barred, err
}
