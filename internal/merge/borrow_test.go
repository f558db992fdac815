package merge

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

const modelTicket = 2 * usualLocks

// lockTable counts the model's claims, under its mu.
type lockTable struct {
	common     int // that are left to borrow
	held, most int
}

func (l *modelLease) TakeTicket(_ *flush.Tickets, _ time.Duration) (claims int, soon bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.borrowed = min(modelTicket, l.locks.common)
	l.locks.common -= l.borrowed
	return l.borrowed, l.borrowed == 0
}

func (l *modelLease) HasTicket() bool { return l.borrowed > 0 }

func (l *modelLease) ReturnTicket() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.locks.common += l.borrowed
}

// claim holds a flush's claims until release.
func (l *modelLease) claim(job *flush.Job) (release func()) {
	guards := &job.Rows[0].Form.Shape.Guards
	l.mu.Lock()
	defer l.mu.Unlock()
	guards.Judge(plan.GuardKeys, true, job.Now)
	l.locks.held += job.Claims
	l.locks.most = max(l.locks.most, l.locks.held)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.locks.held -= job.Claims
	}
}

// Each of many nodes has a backlog, and room of its own for a third of that. The figures are the model's.
func TestBacklogsBorrowRoomAndKeepWithinIt(t *testing.T) {
	t.Parallel()
	const nodes, own, common = 48, usualLocks, 6 * modelTicket
	synctest.Test(t, func(t *testing.T) {
		d := newDatabase(1, 2)
		d.crowded, d.fixed, d.perRow, d.backends, d.locks = true, time.Millisecond, 50*time.Microsecond, 2, &lockTable{common: common}
		time.AfterFunc(7500*time.Millisecond, func() { d.stall(2 * time.Second) })
		m := runLoad(t, d, nodes, nodes*(own+modelTicket), 0, 8*time.Second)
		time.Sleep(time.Second)
		if t.Logf("%.0f rows a second, %.0f a flush", m.rate, m.batch); m.batch < 1.5*own {
			t.Error("the batches have stayed small")
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.locks.most > nodes*own+common || d.locks.common != common {
			t.Errorf("%d claims were held at once, and %d of %d have come back", d.locks.most, d.locks.common, common)
		}
	})
}
