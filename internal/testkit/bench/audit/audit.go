package audit

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// client joins one client's record to what the tables hold of it.
type client struct {
	*record.Client          // nil if its record is missing
	log            int      // which log it is from; only times in one log are compared
	stored         []stored // by attempt
}

// stored is what the server made for the row that has an attempt's token.
type stored struct {
	value int64 // its ID or count; 0 if there is no such row
	time  int64 // in microseconds since 1970; 0 if the table has none
}

type auditor struct {
	workload *workload.Workload
	clients  []client // by ID
	report   Report

	shared map[workload.Key]int // the keys that several attempts may use, each with its place in uses

	mu   sync.Mutex // guards the fields below
	uses [][]use
	ids  []idRange // by table
}

// Check audits the logs of all of a workload's clients. Nothing may be writing to its tables.
func Check(ctx context.Context, url string, w *workload.Workload, logs ...*record.Log) (*Report, error) {
	a := &auditor{workload: w, clients: make([]client, w.Clients), shared: map[workload.Key]int{}, ids: make([]idRange, w.Tables)}
	for i, log := range logs {
		for j := range log.Clients {
			c := &log.Clients[j]
			if c.ID < 0 || c.ID >= w.Clients || a.clients[c.ID].Client != nil {
				return nil, fmt.Errorf("the records do not fit the workload: client %d is unknown or appears twice", c.ID)
			}
			a.clients[c.ID] = client{Client: c, log: i, stored: make([]stored, len(c.Attempts))}
		}
	}
	if err := errors.Join(a.scan(ctx, url), a.checkEffects(ctx, url)); err != nil {
		return nil, fmt.Errorf("read the tables: %w", err)
	}

	for i := range a.clients {
		if a.clients[i].Client == nil {
			a.report.violate(Unrecorded, record.NewToken(i, 0), "the client's rows were not checked")
		}
	}
	a.eachClient(a.findSharedKeys)
	a.uses = make([][]use, len(a.shared))
	var orders sync.WaitGroup
	for _, log := range logs {
		orders.Go(func() { a.checkRisingIDs(log) })
	}
	a.eachClient(func(c *client) {
		a.checkClient(c)
		a.checkTimes(c, logs[c.log])
	})
	for _, uses := range a.uses {
		a.checkKey(uses)
	}
	orders.Wait()
	return &a.report, nil
}

// eachClient visits the recorded clients in parallel.
func (a *auditor) eachClient(visit func(*client)) {
	var group sync.WaitGroup
	for i := range a.clients {
		if c := &a.clients[i]; c.Client != nil {
			group.Go(func() { visit(c) })
		}
	}
	group.Wait()
}

// key returns what a row has in its table's unique index, if it is valid and the table has one.
func (a *auditor) key(row *workload.Row) (key workload.Key, ok bool) {
	conflict := a.workload.Conflict(row.Table)
	if key = row.Key; conflict == workload.Count {
		key.Seq = 0
	}
	return key, row.Kind != workload.Select && !row.Kind.Invalid() && row.Kind != workload.Old && conflict != workload.NoKey
}

func (a *auditor) findSharedKeys(c *client) {
	var keys []workload.Key
	for n := range c.Attempts {
		row := a.workload.Sent(record.NewToken(c.ID, n), &c.Attempts[n])
		if key, ok := a.key(&row); ok && (row.Kind != workload.Fresh || key != row.Key) {
			keys = append(keys, key)
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, key := range keys {
		if _, ok := a.shared[key]; !ok {
			a.shared[key] = len(a.shared)
		}
	}
}

// sharedKey returns the place in uses of a row's key, if other attempts may use it too.
func (a *auditor) sharedKey(row *workload.Row) (int, bool) {
	key, ok := a.key(row)
	place, shared := a.shared[key]
	return place, ok && shared
}

// checkClient judges each of a client's attempts, and each key that one of them alone uses.
func (a *auditor) checkClient(c *client) {
	var counts Report
	shared := map[int][]use{}
	for n := range c.Attempts {
		u := use{Attempt: &c.Attempts[n], token: record.NewToken(c.ID, n), log: c.log, stored: c.stored[n]}
		row := a.workload.Sent(u.token, u.Attempt)
		u.conflict = a.workload.Conflict(row.Table)
		_, u.returnsValue, u.returnsTime = a.workload.Returns(&row)
		counts.count(u.Attempt, u.stored.value != 0)
		a.checkAttempt(u, &row)
		if place, ok := a.sharedKey(&row); ok {
			shared[place] = append(shared[place], u)
		} else if row.Kind != workload.Select && !row.Kind.Invalid() && row.Kind != workload.Old {
			a.checkKey([]use{u})
		}
	}
	a.report.Add(&counts)

	a.mu.Lock()
	defer a.mu.Unlock()
	for place, uses := range shared {
		a.uses[place] = append(a.uses[place], uses...)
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
	if u.stored.value != 0 && (u.Outcome == record.Failed || u.Outcome == record.Skipped) {
		violate(Phantom, u.token, "stored, though %v (error %v)", u.Outcome, u.Code)
	}
	switch {
	case u.Outcome == record.Uncertain || (u.Outcome == record.Failed && u.Code.Refusal()):
	case row.Kind.Invalid():
		if u.Outcome != record.Failed || u.Code != row.Kind.Code() {
			violate(Misdirected, u.token, "%v with error %v in place of %v", u.Outcome, u.Code, row.Kind.Code())
		}
	case u.Outcome == record.Failed:
		if u.Code != duplicateKey || u.conflict != workload.Reject || row.Kind == workload.Select {
			violate(Misdirected, u.token, "a valid statement got error %v", u.Code)
		}
	case row.Kind == workload.Select:
		if u.Outcome != record.Acked || u.Value != int64(row.Workflow) {
			violate(WrongValue, u.token, "selected %d in place of %d", u.Value, row.Workflow)
		}
	case row.Kind == workload.Old && u.Outcome == record.Acked:
		violate(Misdirected, u.token, "acknowledged, though an old row has its key")
	case u.Outcome == record.Skipped && u.conflict != workload.Skip:
		violate(WrongValue, u.token, "a count of 0 from a statement that always writes")
	}
}
