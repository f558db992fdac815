package audit

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"pgcarpool/internal/bench/record"
	"pgcarpool/internal/bench/workload"
)

// client joins one client's record to what the tables hold of it.
type client struct {
	*record.Client         // nil if its record is missing
	log            int     // which log it is from; only times in one log are compared
	stored         []int64 // by attempt: the ID or count of the row that has its token, or 0
}

type auditor struct {
	workload *workload.Workload
	clients  []client // by ID
	report   Report

	mu     sync.Mutex
	shared map[workload.Key][]use // keys that several clients may use; guarded by mu
}

// Check audits the logs of all of a workload's clients. Nothing may be writing to its tables.
func Check(ctx context.Context, url string, w *workload.Workload, logs ...*record.Log) (*Report, error) {
	a := &auditor{workload: w, clients: make([]client, w.Clients), shared: map[workload.Key][]use{}}
	for i, log := range logs {
		for j := range log.Clients {
			c := &log.Clients[j]
			if c.ID < 0 || c.ID >= w.Clients || a.clients[c.ID].Client != nil {
				return nil, fmt.Errorf("the records do not fit the workload: client %d is unknown or appears twice", c.ID)
			}
			a.clients[c.ID] = client{Client: c, log: i, stored: make([]int64, len(c.Attempts))}
		}
	}
	if err := a.scan(ctx, url); err != nil {
		return nil, fmt.Errorf("read the tables: %w", err)
	}

	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range a.clients {
		if a.clients[i].Client == nil {
			a.report.violate(Unrecorded, record.NewToken(i, 0), "the client's rows were not checked")
			continue
		}
		group.Go(func() error {
			a.checkClient(&a.clients[i])
			return nil
		})
	}
	for _, log := range logs {
		group.Go(func() error {
			a.checkRisingIDs(log)
			return nil
		})
	}
	err := group.Wait()
	for _, uses := range a.shared {
		a.checkKey(uses)
	}
	return &a.report, err
}

// checkClient judges each of a client's attempts, and each key that it alone uses.
func (a *auditor) checkClient(c *client) {
	var counts Report
	var own []use // the uses of the client's latest key
	var ownKey workload.Key
	shared := map[workload.Key][]use{}
	conflict := a.workload.Conflict()
	for n := range c.Attempts {
		u := use{Attempt: &c.Attempts[n], token: record.NewToken(c.ID, n), log: c.log, stored: c.stored[n]}
		row := a.workload.Row(u.token, u.Due)
		counts.count(u.Attempt, u.stored != 0)
		a.checkAttempt(u, &row)
		switch {
		case row.Kind == workload.Select || row.Kind.Invalid():
		case conflict == workload.NoKey:
			a.checkKey([]use{u})
		case conflict == workload.Count:
			row.Seq = 0
			fallthrough
		case row.Kind == workload.Contested || row.Kind == workload.Held:
			shared[row.Key] = append(shared[row.Key], u)
		default:
			if row.Key != ownKey {
				a.checkKey(own)
				own, ownKey = own[:0], row.Key
			}
			own = append(own, u)
		}
	}
	a.checkKey(own)
	a.report.Add(&counts)

	a.mu.Lock()
	defer a.mu.Unlock()
	for key, uses := range shared {
		a.shared[key] = append(a.shared[key], uses...)
	}
}

var duplicateKey = record.CodeOf("23505")

// checkAttempt applies the rules that need no other attempt.
func (a *auditor) checkAttempt(u use, row *workload.Row) {
	violate := a.report.violate
	if u.Flags&record.Unseen != 0 {
		violate(Unseen, u.token, "its client did not find it")
	}
	if u.Flags&record.Garbled != 0 {
		violate(WrongValue, u.token, "the reply does not fit the statement")
	}
	if u.Flags&record.Foreign != 0 {
		violate(Misdirected, u.token, "the detail of error %v is about another row", u.Code)
	}
	if u.stored != 0 && (u.Outcome == record.Failed || u.Outcome == record.Skipped) {
		violate(Phantom, u.token, "stored, though %v (error %v)", u.Outcome, u.Code)
	}
	switch {
	case u.Outcome == record.Uncertain || (u.Outcome == record.Failed && u.Code.Refusal()):
	case row.Kind.Invalid():
		if u.Outcome != record.Failed || u.Code != row.Kind.Code() {
			violate(Misdirected, u.token, "%v with error %v in place of %v", u.Outcome, u.Code, row.Kind.Code())
		}
	case u.Outcome == record.Failed:
		if u.Code != duplicateKey || a.workload.Conflict() != workload.Reject || row.Kind == workload.Select {
			violate(Misdirected, u.token, "a valid statement got error %v", u.Code)
		}
	case row.Kind == workload.Select:
		if u.Outcome != record.Acked || u.Value != int64(row.Workflow) {
			violate(WrongValue, u.token, "selected %d in place of %d", u.Value, row.Workflow)
		}
	case u.Outcome == record.Skipped && a.workload.Conflict() != workload.Skip:
		violate(WrongValue, u.token, "a count of 0 from a statement that always writes")
	}
}
