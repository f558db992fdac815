package harness

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

// Postgres is a running server.
type Postgres struct {
	*localpg.Server
	databases atomic.Int64  // how many NewDatabase and NewTwins have named
	admins    *pgxpool.Pool // of a shared server; on any other, a test may count the backends
}

var (
	findInstalls  = sync.OnceValues(localpg.Find)
	sharedServers sync.Map // localpg.Install to func() (*Postgres, error)
	originals     sync.Map // the same, for StartCopy
)

// Installs lists the installed versions of PostgreSQL, newest first.
func Installs(t testing.TB) []localpg.Install {
	t.Helper()
	installs, err := findInstalls()
	Must(t, err)
	return installs
}

// EachInstall runs test as a parallel subtest for each installed version.
func EachInstall(t *testing.T, test func(t *testing.T, install localpg.Install)) {
	t.Helper()
	for _, install := range Installs(t) {
		t.Run(fmt.Sprint("pg", install.Major), func(t *testing.T) {
			t.Parallel()
			test(t, install)
		})
	}
}

// EachVersion runs test as a parallel subtest on each version's shared server.
func EachVersion(t *testing.T, test func(t *testing.T, pg *Postgres)) {
	t.Helper()
	EachInstall(t, func(t *testing.T, install localpg.Install) { test(t, Shared(t, install)) })
}

// EachUndisturbed is EachVersion on servers of the test's own. On a shared one, another test's DDL can make each backend forget all definitions.
func EachUndisturbed(t *testing.T, test func(t *testing.T, pg *Postgres)) {
	t.Helper()
	EachInstall(t, func(t *testing.T, install localpg.Install) { test(t, Undisturbed(t, install)) })
}

// Undisturbed starts one such server.
func Undisturbed(t testing.TB, install localpg.Install) *Postgres {
	t.Helper()
	return StartPostgres(t, localpg.Options{Install: install, Settings: roomy})
}

var roomy = map[string]string{"fsync": "off", "full_page_writes": "off", "max_connections": "1000", "log_line_prefix": "%m [%p] %d "}

// Newest returns the shared server of the newest version.
func Newest(t testing.TB) *Postgres {
	t.Helper()
	return Shared(t, Installs(t)[0])
}

// Shared returns the server of one version that the package's tests share. It
// trusts loopback clients and does not sync to disk. A test that changes or
// stops the server starts its own; roles on this one need unique names.
func Shared(t testing.TB, install localpg.Install) *Postgres {
	t.Helper()
	start, _ := sharedServers.LoadOrStore(install, sync.OnceValues(func() (*Postgres, error) {
		pg, err := startPostgres(localpg.Options{Install: install, Settings: roomy})
		if err != nil {
			return nil, err
		}
		atExit(pg.Stop)
		if pg.admins, err = pgxpool.New(context.Background(), pg.Admin().With("pool_max_conns", "32").URL()); err == nil {
			atExit(func() error { pg.admins.Close(); return nil })
		}
		return pg, err
	}))
	pg, err := start.(func() (*Postgres, error))()
	Must(t, err)
	return pg
}

// StartPostgres starts a server for this test alone.
func StartPostgres(t testing.TB, options localpg.Options) *Postgres {
	t.Helper()
	takeSlot(t)
	pg, err := startPostgres(options)
	Must(t, err)
	t.Cleanup(func() { Must(t, pg.Stop()) })
	return pg
}

// StartCopy is StartPostgres without the cost of initdb. All copies of an install have one system identifier, so a node must meet only one.
func StartCopy(t testing.TB, options localpg.Options) *Postgres {
	t.Helper()
	takeSlot(t)
	create, _ := originals.LoadOrStore(options.Install, sync.OnceValues(func() (*Postgres, error) {
		pg, err := startPostgres(localpg.Options{Install: options.Install})
		if err != nil {
			return nil, err
		}
		atExit(pg.Stop)
		return pg, pg.Shutdown()
	}))
	original, err := create.(func() (*Postgres, error))()
	Must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	server, err := original.Copy(ctx, options)
	Must(t, err)
	t.Cleanup(func() { Must(t, server.Stop()) })
	return &Postgres{Server: server}
}

func startPostgres(options localpg.Options) (*Postgres, error) {
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	server, err := localpg.Start(ctx, options)
	return &Postgres{Server: server}, err
}

// Admin returns the superuser's way into the database "postgres".
func (pg *Postgres) Admin() Target {
	return Target{Addr: pg.Addr, Database: localpg.Superuser, User: localpg.Superuser}
}

// NewDatabase creates a database, runs each piece of setup in it as the
// superuser, and returns the direct way in. It is dropped after the test.
func (pg *Postgres) NewDatabase(t testing.TB, setup ...string) Target {
	t.Helper()
	db := pg.copyDatabase(t, "template0")
	if len(setup) > 0 {
		db.Exec(t, setup...)
	}
	return db
}

// NewTwins creates two databases that are equal down to their OIDs, so that
// replies from them can be compared byte for byte.
func (pg *Postgres) NewTwins(t testing.TB, setup ...string) (Target, Target) {
	t.Helper()
	first := pg.NewDatabase(t, setup...)
	return first, pg.copyDatabase(t, first.Database)
}

func (pg *Postgres) copyDatabase(t testing.TB, template string) Target {
	t.Helper()
	takeSlot(t)
	db := pg.Admin()
	db.Database = fmt.Sprintf("test_%05d", pg.databases.Add(1))
	create := "CREATE DATABASE " + db.Database + " TEMPLATE " + template
	if pg.admins != nil {
		create += " STRATEGY FILE_COPY" // is cheaper, but forces checkpoints, which a shared server has all the time anyway
	}
	Must(t, pg.administer(t.Context(), create))
	t.Cleanup(func() {
		// Dropping only saves space, and the test may have stopped the server.
		if err := pg.administer(context.Background(), "DROP DATABASE "+db.Database+" WITH (FORCE)"); err != nil {
			t.Log("drop the test database:", err)
		}
	})
	return db
}

// administer is Exec on a backend that has been used before, where the server is shared. A new one would cost more than the statement.
func (pg *Postgres) administer(ctx context.Context, sql string) error {
	if pg.admins == nil {
		return pg.Exec(ctx, sql)
	}
	_, err := pg.admins.Exec(ctx, sql)
	return err
}
