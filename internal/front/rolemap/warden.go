package rolemap

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/recent"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// Pool is what a Warden needs of that.
type Pool interface {
	QueryOftenOrAs(ctx context.Context, login backend.Login, sql string, args ...string) ([][]string, error)
	Expel(login backend.Login, clients []*pool.Told)
	Patience(pool.Class) time.Duration
}

// Warden watches the clients that use another role's backends. The server sees only that role, so it would notice no
// revocation. It is safe for concurrent use.
type Warden struct {
	pool   Pool
	log    *slog.Logger
	looks  recent.Cache[struct{}, struct{}]
	rounds recent.Cache[struct{}, struct{}] // of looks, until one succeeds

	// Only a look uses these.
	memberships string
	withheld    bool
	reviewed    time.Time // when a look last trusted nothing of an earlier one

	mu      sync.Mutex
	clients map[pass]map[*Watch]bool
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
	w := &Warden{pool: p, log: log, clients: map[pass]map[*Watch]bool{}, shared: map[backend.Login]int{}}
	w.rounds.MaxAge, w.rounds.Capacity, w.rounds.Load = time.Hour, 1, w.round
	w.looks.MaxAge, w.looks.Capacity, w.looks.Load = time.Hour, 1, w.look
	return w
}

// Watch is that over one client.
type Watch struct {
	warden   *Warden
	pass     pass
	told     *pool.Told
	expelled atomic.Bool
}

// Admit watches a client from now until it leaves. It returns nil if its role may not use the backend role's login.
func (w *Warden) Admit(ctx context.Context, own *backend.Defaults, shared backend.Login, told *pool.Told) (*Watch, error) {
	client := &Watch{warden: w, pass: pass{own.Role(), shared}, told: told}
	w.note(client, true) // first, so that no later revocation is missed
	if barred, err := w.barred(ctx, []pass{client.pass}); err != nil || len(barred) > 0 {
		client.Leave()
		return nil, err
	}
	return client, nil
}

// Leave ends the watch.
func (c *Watch) Leave() { c.warden.note(c, false) }

// Revoked reports whether the client has lost its membership by now. It comes ahead of each request, since an open
// transaction needs no lease, and a row may join a flush whose lease has been vetted. Only if patient does it outwait an outage.
func (c *Watch) Revoked(ctx context.Context, patient bool) (bool, error) {
	asks := &c.warden.looks
	if patient {
		asks = &c.warden.rounds
	}
	_, err := asks.GetSince(ctx, struct{}{}, time.Now())
	return c.expelled.Load(), err
}

// ErrUnchecked is for a request whose client's membership could not be read.
var ErrUnchecked = wire.Errorf("57P03", "the proxy could not check that this session's role still may use its backends; its log gives the cause")

func (w *Warden) note(client *Watch, comes bool) {
	p := client.pass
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
		w.clients[p] = map[*Watch]bool{}
	}
	w.clients[p][client] = true
	if w.shared[key]++; !w.polls {
		w.polls = true
		time.AfterFunc(pollEvery, w.poll)
	}
}

// poll covers the clients that send nothing, and the changes that cost no membership.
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
		return ErrUnchecked
	}
	return err
}

// round outwaits a fault, as a lease does.
func (w *Warden) round(struct{}) (_ struct{}, err error) {
	for began := time.Now(); ; time.Sleep(primary.RecoveryInterval) {
		if _, err = w.looks.GetSince(context.Background(), struct{}{}, time.Now()); err == nil {
			return struct{}{}, nil
		} else if time.Since(began) > w.pool.Patience(pool.Session) {
			w.log.Warn("cannot check the roles of role-map", "error", err)
			return struct{}{}, err
		}
	}
}

// ask falls back on any backend role that has clients.
func (w *Warden) ask(ctx context.Context, sql string, args ...string) ([][]string, error) {
	var login backend.Login
	w.mu.Lock()
	for login = range w.shared {
		break
	}
	w.mu.Unlock()
	return w.pool.QueryOftenOrAs(ctx, login, sql, args...)
}

const codeDenied = "42501"

// look tests each role if memberships have changed, or are withheld.
func (w *Warden) look(struct{}) (_ struct{}, err error) {
	began, memberships := time.Now(), ""
	if !w.withheld || began.Sub(w.reviewed) >= pollEvery {
		var rows [][]string
		if rows, err = w.ask(context.Background(), membershipsSQL); err == nil {
			memberships = rows[0][0]
		}
		if w.withheld = wire.HasCode(err, codeDenied); err != nil && !w.withheld {
			return struct{}{}, err
		}
		if began.Sub(w.reviewed) >= pollEvery {
			w.memberships, w.reviewed = "", began
		}
	}
	if memberships != "" && memberships == w.memberships {
		return struct{}{}, nil
	}
	if err = w.review(); err == nil {
		w.memberships = memberships
	}
	return struct{}{}, err
}

// review ends all clients if the roles are withheld. They get their own roles' backends when they connect again.
func (w *Warden) review() error {
	w.mu.Lock()
	passes := slices.Collect(maps.Keys(w.clients))
	w.mu.Unlock()
	barred, err := w.barred(context.Background(), passes)
	if wire.HasCode(err, codeDenied) {
		barred, err = passes, nil
	}
	for _, p := range barred {
		var clients []*pool.Told
		w.mu.Lock()
		for client := range w.clients[p] {
			client.expelled.Store(true)
			clients = append(clients, client.told)
		}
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
	rows, err := w.ask(ctx, barredSQL, array(func(p pass) string { return p.role }),
		array(func(p pass) string { return p.backend.Defaults.Role() }), array(func(p pass) string { return p.backend.Defaults.Database() }))
	for _, row := range rows {
		place, _ := strconv.Atoi(row[0]) // the server has printed an integer
		barred = append(barred, passes[place])
	}
	return barred, err
}
