package primary

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A standby's lag is how long ago the node saw the primary's log get past what that standby has replayed.
// So an idle primary causes none, a stream that has stopped does, and no clocks need agree.

const replaySQL = backend.Alike + "SELECT pg_last_wal_replay_lsn() - '0/0', date_part('epoch', now() - pg_last_xact_replay_timestamp())::numeric"

// replay is how far a standby has applied the log. It is zero if that does not tell.
type replay struct {
	lsn uint64
	age time.Duration // of its last commit
}

func parseReplay(row []string) (r replay) {
	if len(row) != 2 {
		return r
	}
	r.lsn, _ = strconv.ParseUint(row[0], 10, 64)
	if age, err := time.ParseDuration(row[1] + "s"); err == nil {
		r.age = age
	}
	return r
}

// trail is when the node first saw the primary's log reach each place. It is safe for concurrent use.
type trail struct {
	mu       sync.Mutex
	of       Place
	receipts receipts
	seen     time.Time // when it last answered
	unbroken bool      // the node has watched since before the first receipt
}

// note starts anew at a promotion, which may leave the log shorter, and ignores an old primary.
func (t *trail) note(primary Place, lsn uint64, at time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.of.succeeds(primary) {
		return
	} else if primary.succeeds(t.of) || !primary.mayBeOf(t.of) {
		t.receipts, t.unbroken = nil, primary.mayBeOf(t.of)
	}
	t.of, t.seen, t.receipts = primary, at, t.receipts.with(receipt{lsn: lsn, at: at}, int(backend.MostLag/scoutInterval)*2)
}

// lag stands still while no primary answers, since the standby then misses nothing new.
func (t *trail) lag(standby Place, r replay, now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.IndexFunc(t.receipts, func(one receipt) bool { return one.lsn > r.lsn })
	if i < 0 || r.lsn == 0 || !standby.mayBeOf(t.of) {
		return 0
	}
	lag := min(now.Sub(t.receipts[i].at), t.seen.Add(scoutInterval).Sub(t.receipts[i].at))
	if i == 0 && !t.unbroken { // it may have been behind for long when the node came
		return max(lag, r.age)
	}
	return lag
}

// Lag returns that of the standby in use, as of the last check.
func (u *Upstream) Lag() time.Duration { return time.Duration(u.lag.Load()) }

var errLags = fmt.Errorf("%w: it is further behind than max-lag", backend.ErrNotPrimary)

// checkLag is the health check's part.
func (u *Upstream) checkLag(ctx context.Context, c *backend.Conn) error {
	rows, err := c.Script(ctx, replaySQL)
	if err != nil && !backend.Withheld(err) {
		return err
	}
	lag := u.trail.lag(u.Memory().Place, parseReplay(slices.Concat(rows...)), time.Now())
	if u.lag.Store(int64(lag)); u.Config().MaxLag > 0 && lag > u.Config().MaxLag {
		u.lags.Store(true)
		return errLags
	}
	return nil
}

// followPrimary takes a login at a host that is no standby, by an upstream that wants one.
func (u *Upstream) followPrimary(c *backend.Conn) {
	q := questions{conn: c}
	if system, log := q.ask(systemSQL, 1), q.ask(writtenSQL, 2); system != nil && log != nil {
		if primary := (Place{System: system[0], Timeline: q.number(log[0])}); u.Memory().isHome(primary) {
			u.trail.note(primary, q.number(log[1]), time.Now())
		}
	}
}

// lookAhead has followPrimary called if the host is the primary.
func (u *Upstream) lookAhead(ctx context.Context, address string) {
	if a := u.visit(ctx, address, u.ownCaller()); a.conn != nil {
		a.conn.Quit()
	}
}
