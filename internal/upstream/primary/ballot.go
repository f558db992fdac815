package primary

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A node knows the last commits only if it has confirmed them itself. So each says on a successor, by the name of a backend,
// whether that lacks any, and none takes it beside a silent host before the others have had their say. See journal/ballots.md.

const (
	agrees  = "pgcarpool agrees"
	objects = "pgcarpool misses commits"
	doubts  = "pgcarpool misses a standby" // whose answer may yet clear the server, so this is not remembered

	// tallySQL also says whether a node uses the server already.
	tallySQL = "SET LOCAL exit_on_error = off; " + backend.Alike + `SELECT count(*) FILTER (WHERE application_name = '` + agrees + `'),
bool_or(application_name = '` + objects + `'), bool_or(starts_with(application_name, '` + backend.NodePrefix + `')), bool_or(application_name = '` + doubts + `')
FROM pg_stat_get_activity(NULL) WHERE usesysid = to_regrole(quote_ident(%s))`

	// ballotTime lets a node whose primary is silent end one search, and begin the next. One that takes longer may have died too.
	ballotTime    = seekLimit + lastChance + time.Second
	tallyInterval = 20 * time.Millisecond
)

// ballot is the backend that shows a process's vote. Nobody waits for its lock, since each roll call and check comes again.
type ballot struct {
	sync.Mutex
	conn *backend.Conn
}

// vote does nothing unless a server may be the primary's successor. It takes the reports of all hosts, or nil if they are yet to come.
func (u *Upstream) vote(ctx context.Context, r Report, all []Report) {
	if r.State != Writable {
		return
	}
	u.mu.Lock()
	u.gatherReplies()
	m := u.memory
	escapes := all != nil && u.history.senders.mayEscape(m, all)
	u.mu.Unlock()
	if u.Generation() == 0 || u.Config().Standby || u.Config().Fenced || r.Started == m.Started || m.isAtPrimary(r) ||
		!m.isHome(r.Place) || m.succeeds(r.Place) || m.sighting(r.Run).Dismissed {
		return
	}
	name, b := agrees, &u.ballot
	switch _, lacks := m.missing(r); {
	case lacks:
		name = objects
	case !r.lacks(m.Awaited):
	case all == nil:
		return
	case escapes:
		name = doubts
	}
	if name == agrees && u.nodes() == 1 || !b.TryLock() {
		return
	}
	defer b.Unlock()
	if c := b.conn; c != nil && c.Started == r.Started && c.Param(settings.ApplicationName) == name && c.Alive() {
		return
	}
	c, err := u.DialAt(ctx, r.Address, u.Own(), backend.Own, settings.Set{}, func(*backend.Conn) error { return nil })
	if err != nil { // the next roll call tries again
		return
	}
	ctx, cancel := context.WithTimeout(ctx, u.Config().ConnectTimeout)
	defer cancel()
	_, _ = c.Script(ctx, "SET application_name = '"+name+"'") // likewise
	b.replace(c)
}

func (b *ballot) replace(c *backend.Conn) {
	if b.conn != nil {
		go b.conn.Quit()
	}
	b.conn = c
}

// withdraw is for a process that has a primary again.
func (b *ballot) withdraw() {
	if b.TryLock() {
		defer b.Unlock()
		b.replace(nil)
	}
}

// tally waits for the votes on a successor, and notes if one is against it.
func (u *Upstream) tally(ctx context.Context, successor *answer) error {
	ctx, cancel := context.WithTimeout(ctx, ballotTime+u.Config().ConnectTimeout)
	defer cancel()
	sql := fmt.Sprintf(tallySQL, sqltext.QuoteLiteral(u.Own().User))
	for began := time.Now(); ; time.Sleep(tallyInterval) {
		var q questions
		late := time.Since(began) > ballotTime
		switch rows, err := successor.conn.Script(ctx, sql); {
		case backend.Withheld(err):
			return nil
		case err != nil:
			return err
		case len(rows) != 1 || len(rows[0]) != 4:
			return backend.ErrShape
		case rows[0][1] == "t":
			u.objected.Store(&successor.Started)
			return nil
		case rows[0][3] == "t":
			successor.Objected = true
			return nil
		case late, u.nodes() == 1, rows[0][2] == "t", q.number(rows[0][0]) >= uint64(u.nodes()):
			return nil
		}
	}
}
