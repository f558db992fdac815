package merge

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Tests of the running program give it patient limits. These hold the defaults to what the manual says.

// onModel runs test on a fake clock, with a client of a node that has the default limits.
func onModel(t *testing.T, test func(*testing.T, *database, *Client, *template)) {
	synctest.Test(t, func(t *testing.T) {
		d := newDatabase(1, 4)
		c := newModelClient(newNode(t, d, 8))
		form, err := c.findTemplate(&Request{SQL: []byte(modelSQL), Bind: &wire.Bind{Params: [][]byte{nil}}})
		if err != nil {
			t.Fatal(err)
		}
		test(t, d, c, form)
		time.Sleep(time.Minute) // for the timers that are left
	})
}

func TestRowWaitsASecondForItsStudy(t *testing.T) {
	for takes, want := range map[time.Duration]Outcome{990 * time.Millisecond: Committed, 1500 * time.Millisecond: Replay} {
		onModel(t, func(t *testing.T, _ *database, c *Client, form *template) {
			v, s := form.verdict.Swap(nil), &study{done: make(chan struct{})}
			form.study = s
			s.asked.store(c.engine.now())
			time.AfterFunc(takes, func() {
				form.verdict.Store(v)
				close(s.done)
			})
			if got := c.insertNumber(1, 0).Outcome; got != want {
				t.Errorf("behind a study of %v, a row has the outcome %d, want %d", takes, got, want)
			}
		})
	}
}

func TestFlushWaits25msForALockedTable(t *testing.T) {
	onModel(t, func(t *testing.T, d *database, c *Client, _ *template) {
		free := time.Now().Add(10 * time.Millisecond)
		d.tableLocked = func(int) bool { return time.Now().Before(free) }
		if r := c.insertNumber(1, 0); !r.succeeded() || d.lockedOut != 25*time.Millisecond {
			t.Errorf("the row has the outcome %d, after its flush waited %v", r.Outcome, d.lockedOut)
		}
	})
}

func TestFlushOfOver25msSetsItsTableApart(t *testing.T) {
	for takes, want := range map[time.Duration]bool{24 * time.Millisecond: false, 26 * time.Millisecond: true} {
		onModel(t, func(t *testing.T, d *database, c *Client, form *template) {
			d.fixed = takes
			c.insertNumber(1, 0)
			synctest.Wait()
			if got := form.verdict.Load().shape.table.isApart(c.engine.now()); got != want {
				t.Errorf("after a flush of %v, apart is %v", takes, got)
			}
		})
	}
}

func TestFlushesGetTimeoutsBelowTheUsualDeadlockTimeout(t *testing.T) {
	onModel(t, func(t *testing.T, _ *database, c *Client, _ *template) {
		for name, want := range map[string]string{"lock_timeout": "25ms", "statement_timeout": "800ms"} {
			if got, _ := c.scopes.plain.Value().settings.Get(name); got != want {
				t.Errorf("%s is %q, want %s", name, got, want)
			}
		}
	})
}

func TestLimitsOutOfRangeAreRefused(t *testing.T) {
	for _, change := range []func(*Limits){
		func(l *Limits) { l.StudyWait = 0 },
		func(l *Limits) { l.LockWait = time.Microsecond }, // the server would take it for no limit
		func(l *Limits) { l.Statement = 1000 * time.Hour },
		func(l *Limits) { l.SlowFlush = -time.Second },
		func(l *Limits) { l.LockWait = l.Statement },
	} {
		config := DefaultConfig()
		if change(&config.Limits); config.Validate() == nil {
			t.Errorf("%+v is accepted", config.Limits)
		}
	}
}
