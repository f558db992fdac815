package pool_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Callers give up, pin, discard and pause while the server ends backends. No
// backend may have two holders or the wrong login, and no share may leak.
func TestNothingLeaksUnderChaos(t *testing.T) {
	const size = 8
	p, login, db := start(t, size)
	logins := []backend.Login{login}
	for range 3 {
		logins = append(logins, backend.Login{Database: harness.Newest(t).NewDatabase(t).Database, User: login.User})
	}
	var holders sync.Map
	var served atomic.Int64
	use := func(random *rand.Rand) {
		login := logins[random.IntN(len(logins))]
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond<<random.IntN(12))
		defer cancel()
		lease, err := p.Acquire(ctx, pool.Request{Class: pool.Class(random.IntN(int(pool.Listen) + 1)), Login: login})
		if err != nil {
			if !errors.Is(err, context.DeadlineExceeded) && code(err) != "57P03" {
				t.Errorf("Acquire: %v", err)
			}
			return
		}
		if _, held := holders.LoadOrStore(lease.Conn, true); held {
			t.Error("a backend has two holders")
		}
		if rows, err := lease.Conn.Query(ctx, "SELECT current_database()"); err == nil && rows[0][0] != login.Database {
			t.Errorf("asked for %s, got %s", login.Database, rows[0][0])
		}
		if n := len(p.Snapshot().Backends); n > size {
			t.Errorf("%d backends", n)
		}
		holders.Delete(lease.Conn)
		switch random.IntN(20) {
		case 0:
			lease.Discard()
		case 1:
			_ = pinNow(lease) // the cap may refuse
		}
		lease.Release()
		served.Add(1)
	}

	var callers sync.WaitGroup
	for i := range uint64(30) {
		callers.Go(func() {
			for random := rand.New(rand.NewPCG(i, 0)); served.Load() < 600 && !t.Failed(); {
				use(random)
			}
		})
	}
	for goal := int64(100); goal <= 500; goal += 100 {
		harness.Eventually(t, "progress", func() bool { return served.Load() >= goal })
		db.Exec(t, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()")
		harness.Must(t, pause(t, p))
		p.Resume()
	}
	callers.Wait()

	// Every place can still be had.
	for _, class := range []pool.Class{pool.Flush, pool.Waiter, pool.Replay, pool.Session, pool.Session, pool.Session} {
		acquire(t, p, class, login, none)
	}
	acquire(t, p, pool.Session, logins[1], none)
	acquire(t, p, pool.Lookup, login, none)
}
