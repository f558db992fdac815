package memory

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestStuckMessagesHoldUpNoOtherTableOrDatabase(t *testing.T) {
	for _, c := range []struct {
		roles, tables, size, late int
		database                  string // of the bystander
	}{
		{1, 1, mib, 0, ""}, {2, 1, 100_000, 0, ""}, {100, 1, mib, 0, ""}, {1, 1, 50 * mib, 0, ""}, {1, 2, 40_000, 100, ""}, {7, 100, 40_000, 100, "other"},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBudget()
			writer := func(role int, database, table string) *client {
				w := openAs(t, b, Wait, fmt.Sprint(role))
				w.key.Database, w.table = database, table
				return w
			}
			for i := range 100 {
				writer(i%c.roles, "", "0").request(c.size)
			}
			time.Sleep(2 * checkEvery)
			for i := range c.late {
				writer(i%c.roles, "", fmt.Sprint(i%c.tables)).request(c.size)
			}
			for range 3 {
				free := writer(0, c.database, "free")
				free.request(min(c.size, mib)).want(t, true, fmt.Sprint(c))
				free.Close()
				time.Sleep(time.Minute)
			}
			if b.Held() > max(c.size, 8*mib) {
				t.Errorf("%v: %d bytes are held", c, b.Held())
			}
		})
	}
}

// Waiters come, hurry, give up and finish in a seeded order, while one table's messages fill the share.
func TestStepsCostNoMoreBehindABacklog(t *testing.T) {
	const backlog, size = 15_000, 40_000
	for _, c := range []struct{ roles, tables int }{{1, 1}, {1, backlog}, {backlog, 1}, {100, 100}} {
		synctest.Test(t, func(t *testing.T) {
			b, random := New(Config{MessageMB: 100}, nil, slog.New(slog.DiscardHandler)), rand.New(rand.NewPCG(1, 0))
			by := b.medium.bypass
			var accounts []*Account
			ask := func(database string, role int, table string) (granted bool) {
				a := b.Open(Tenant{database, fmt.Sprint(role)}, nil, nil, nil, nil)
				accounts = append(accounts, a)
				a.ask(size, Wait, table)
				return a.held > 0
			}
			for ask("", random.IntN(c.roles), "0") {
			}
			time.Sleep(2 * checkEvery)
			synctest.Wait()

			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			tried, holders := by.tried, len(accounts)
			for range backlog {
				ask("", random.IntN(c.roles), fmt.Sprint(random.IntN(c.tables)))
			}
			if !ask("other", 0, "free") {
				t.Errorf("%v: a bystander waits", c)
			}
			for _, i := range random.Perm(backlog) {
				if a := accounts[holders+i]; i%2 == 0 {
					a.Hurry()
				} else {
					a.Close()
				}
			}
			for _, a := range accounts {
				a.Close()
			}
			runtime.ReadMemStats(&after)
			if each := (by.tried - tried) / backlog; each > 4*mostTries {
				t.Errorf("%v: %d lanes were tried for each message", c, each)
			}
			if each := (after.TotalAlloc - before.TotalAlloc) / backlog; each > 4096 {
				t.Errorf("%v: %d bytes were allocated for each message", c, each)
			}
			if left := b.used() + b.waiting() + len(b.medium.lanes) + by.hopeful.Len() + len(by.tables) + len(by.databases) + len(by.tenants); left > 0 {
				t.Errorf("%v: this is left: %+v", c, by)
			}
		})
	}
}

func TestBypassKeepsMovingAmongManyStuckLogins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget()
		writer := func(role int, table string) *client {
			w := openAs(t, b, Wait, fmt.Sprint(role))
			w.table = table
			return w
		}
		for role := range 10 * mostTries {
			writer(role, "locked").request(mib)
		}
		time.Sleep(2 * checkEvery)
		holder := writer(0, "free")
		holder.request(mib).want(t, true, "the first")
		for role := range 5 {
			next := writer(role+1, "free")
			turn := next.request(mib)
			turn.want(t, false, "one beside another of its table")
			holder.Close()
			turn.want(t, true, "the next")
			holder = next
		}
		holder.Close()
		late := writer(0, "locked")
		turn := late.request(mib)
		turn.want(t, false, "one for the locked table")
		late.Hurry()
		turn.want(t, true, "one that is hurried")
	})
}
