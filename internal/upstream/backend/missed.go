package backend

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A node may choose an old primary while its successor does not answer. So Scout asks each host until it has told what it is.
// One that was promoted before the primary's present run may have replaced it. The node moves there only if the primary was down
// at that time and has ended no transaction since. Otherwise either may have rows that the other lacks, and it uses neither.

// Contest is a doubt that only the operator can settle.
type Contest struct {
	Of Place
	By string // the successor's address
}

// Start is what is known of how the primary's present run began.
type Start struct {
	Born     time.Time
	Preceded time.Time // when the node last saw an earlier primary, or an earlier run
	Stopped  time.Time // when the run before was shut down
	XID      uint64    // the run's first transaction; 0 unless the gap before it is known
}

func (c *Conn) start(preceded time.Time) Start {
	s := Start{Born: c.born, Preceded: preceded, Stopped: c.stopped}
	if !c.stopped.IsZero() || !c.resumed.clean && !preceded.IsZero() {
		s.XID = c.resumed.xid
	}
	return s
}

const toSettle = "; take the wrong one out of upstream, or make it a standby"

var (
	errContested = errors.New("either may have rows that the other lacks")
	errBothUsed  = fmt.Errorf("a node has used the older timeline after the later one, so %w%s", errContested, toSettle)
)

// report is a host's latest word on what it is.
type report struct {
	generation uint64
	at         time.Time
}

func (u *Upstream) lastReport(address string) report {
	stored, _ := u.told.Load(address)
	last, _ := stored.(report)
	return last
}

func (u *Upstream) noteReports(generation uint64, answers ...answer) {
	for _, a := range answers {
		if a.tells() {
			u.told.Store(a.address, report{generation, time.Now()})
		}
	}
}

// reconsider takes a host's word, of which only the first since the primary was chosen counts. It reports whether the node should move there.
func (u *Upstream) reconsider(ctx context.Context, a answer, generation uint64) (move bool) {
	if u.lastReport(a.address).generation == generation {
		u.noteReports(generation, a)
		return false
	}
	successor := a.conn != nil && u.succeeds(a.conn)
	if successor {
		u.lookBack(ctx)
	}
	defer u.shareContest(ctx, u.Memory().Contest)
	u.mu.Lock()
	defer u.mu.Unlock()
	run, kept := u.history.run, u.history.kept
	switch {
	case generation != u.Generation():
		return false
	case !successor, !a.conn.promoted.sure, slices.Contains(u.former, a.conn.place()), a.conn.promotedBefore(run.Preceded):
	case u.contest.By != "": // it is weighed once that is settled
		return false
	case a.conn.promoted.earliest.Before(run.Born) && !a.conn.promotedBefore(run.Stopped) && 0 < kept.xid && kept.xid <= run.XID:
		return true
	case a.conn.promoted.latest.Before(run.Born):
		u.contest = Contest{u.place(), a.address}
	}
	u.noteReports(generation, a)
	return false
}

// checkContest returns why the server at a place may not be used.
func (u *Upstream) checkContest(p Place) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if c := u.contest; c.Of != p || c.By == "" || !u.Lists(c.By) {
		return nil
	}
	return fmt.Errorf("%w: %s was promoted before this server started, so %w%s", ErrNotPrimary, u.contest.By, errContested, toSettle)
}

// shareContest has the node's older processes stop or go on, if the contest is no longer what it was.
func (u *Upstream) shareContest(ctx context.Context, was Contest) {
	if u.Memory().Contest == was {
		return
	}
	if err := u.Reannounce(ctx); err != nil {
		u.log.Warn("the node's other processes have not all followed", "error", err)
	}
}

// contested returns why a search may take none of its answers.
func (u *Upstream) contested(ctx context.Context, s *search, answers []answer) error {
	u.mu.Lock()
	was, place := u.contest, u.place()
	settled := was.By != "" && (!u.Lists(was.By) || slices.ContainsFunc(answers, func(a answer) bool { return a.address == was.By && a.conn == nil && a.tells() }))
	if settled {
		u.contest = Contest{}
	}
	if u.mu.Unlock(); settled {
		u.shareContest(ctx, was)
	}
	contest := u.checkContest(place)
	for _, a := range answers {
		switch {
		case contest != nil && s.atPrimary(a) && (!a.tells() || errors.Is(a.err, errContested)): // that it has stopped may be a fault
			return s.failure([]answer{{address: a.address, err: contest}})
		case errors.Is(a.err, errUndated) && !slices.ContainsFunc(answers, s.settledBy):
			return s.failure([]answer{a})
		}
		for _, older := range answers {
			if s.primary == (identity{}) && a.conn != nil && older.conn != nil && u.usedAfter(older.conn, a.conn) {
				return fmt.Errorf("%s and %s: %w", older.address, a.address, errBothUsed)
			}
		}
	}
	return nil
}

// usedAfter reports whether a node that did not list a successor has started on the older server since that was last used.
// A standby that was rebuilt and has just been promoted can have the address and timeline of an earlier successor.
func (u *Upstream) usedAfter(older, successor *Conn) bool {
	if !successor.lineage.succeeds(older.lineage) {
		return false
	}
	all := u.entries(older.lineage.system)
	i := slices.IndexFunc(all, func(e entry) bool {
		return e.Started == successor.server.started || e.Place == successor.place() && successor.resumed.clean
	})
	return i >= 0 && slices.ContainsFunc(all[i+1:], func(e entry) bool { return e.is(older.appointment()) && !e.Back })
}
