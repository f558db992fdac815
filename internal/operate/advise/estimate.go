package advise

import "math"

// The estimate compares the server's CPU for the same calls, directly and through a node.

// Facts are what the estimate needs of a statement.
type Facts struct {
	Pool, Table int // number its database and role, and the table that it writes there

	// From pg_stat_statements. All but Least are sums over its calls.
	Calls, Plans, Micros, Least, Blocks, Records float64
	Writes                                       bool
	Begins, Ends                                 bool // a transaction block
	Tokens                                       int

	InBlock Share // of its calls, those in a transaction block
	Planned Share // those that are parsed and planned anew
	Merges  Share // those outside a block that would merge

	Rides        bool // it merges as a read
	OwnStatement bool // or as a write that shares only the commit
	RunsCode     bool
	SetsLocal    bool
	LeavesState  bool
}

// Share is the range of a fraction that is not known exactly.
type Share struct{ Least, Most float64 }

var none, all, unknown = Share{0, 0}, Share{1, 1}, Share{0, 1}

func (s Share) at(point float64) float64 { return s.Least + point*(s.Most-s.Least) }

// Workload is a server's statements.
type Workload []Facts

// Guess is a number of busy clients, and a point from 0 to 1 in each kind of Share.
type Guess struct {
	Clients           int
	Merging, Planning float64

	readers float64 // the clients that are at a read which could merge
}

// totals are sums over a workload.
type totals struct {
	calls, merged, begins, blockWrites  float64
	byPool, mergedByPool, mergedByTable map[int]float64
}

func (f *Facts) inBlock(g Guess) float64 { return f.InBlock.at(1 - g.Merging) }

func (f *Facts) merged(g Guess) float64 {
	share := (1 - f.inBlock(g)) * f.Merges.at(g.Merging)
	if f.Rides { // only while enough others are under way
		share *= Share{min(1, g.readers/crowd/2), min(1, g.readers/crowd)}.at(g.Merging)
	}
	return share
}

func (w Workload) readers(g Guess) float64 {
	var calls, reads float64
	for _, f := range w {
		if calls += f.Calls; f.Rides {
			reads += f.Calls * (1 - f.inBlock(g))
		}
	}
	return float64(g.Clients) * reads / calls
}

func (w Workload) totals(g Guess) totals {
	t := totals{byPool: map[int]float64{}, mergedByPool: map[int]float64{}, mergedByTable: map[int]float64{}}
	for _, f := range w {
		t.calls += f.Calls
		t.merged += f.Calls * f.merged(g)
		t.byPool[f.Pool] += f.Calls
		t.mergedByPool[f.Pool] += f.Calls * f.merged(g)
		t.mergedByTable[f.Table] += f.Calls * f.merged(g)
		if f.Begins {
			t.begins += f.Calls
		} else if f.Writes {
			t.blockWrites += f.Calls * f.inBlock(g)
		}
	}
	return t
}

// homeless returns the share of the calls whose pool finds no backend open, if each keeps its share of the budget.
func (t totals) homeless() (share float64) {
	for _, calls := range t.byPool {
		share += calls / t.calls * math.Pow(1-calls/t.calls, ownBudget)
	}
	return share
}

// work is the CPU of one execution.
func (p *Prices) work(f *Facts) float64 {
	return min(f.Micros/f.Calls, p.Quickest*f.Least+(p.Block*f.Blocks+p.Record*f.Records)/f.Calls)
}

// direct is the CPU of one call on a direct connection.
func (p *Prices) direct(f *Facts, g Guess, t totals) float64 {
	cost := p.Call + p.work(f)
	if !f.Begins && !f.Ends {
		cost += f.Planned.at(g.Planning) * (p.Plan + p.PlanToken*float64(f.Tokens))
	}
	if f.Writes {
		shared := min(1, t.begins/max(t.blockWrites, 1))
		cost += p.Commit * (1 - f.inBlock(g)*(1-shared))
	}
	return cost
}

// passing is what a node adds to a call that passes through. alone is the share of those that are outside a block.
func (p *Prices) passing(f *Facts, alone float64) float64 {
	when := func(is bool, price float64) float64 {
		if is {
			return price
		}
		return 0
	}
	return when(f.Begins, p.Check) + when(!f.Begins && !f.Ends, alone*p.Check) + when(f.RunsCode, p.Code) + when(f.SetsLocal, p.Local) + when(f.LeavesState, p.Sweep)
}

// merging is the CPU of one merged call. The fewer of all calls are like it, the smaller are its batches.
func (p *Prices) merging(f *Facts, g Guess, t totals) float64 {
	rows := func(calls float64) float64 {
		return 1 + batchShare*float64(g.Clients)*calls/(t.merged+p.Queueing*(t.calls-t.merged))
	}
	each, remains := p.BulkRow+p.Shape/rows(t.mergedByTable[f.Table]), p.BulkWork
	switch {
	case f.Rides:
		return p.Read + p.ReadWork*p.work(f) + p.Check/rows(t.mergedByPool[f.Pool])
	case f.OwnStatement:
		each, remains = p.OwnRow, p.OwnWork
	}
	if f.RunsCode {
		remains = p.CodeWork
	}
	return each + remains*p.work(f) + p.Flush/rows(t.mergedByPool[f.Pool])
}

// Costs returns the server's CPU for a mean call, directly and through a node.
func (w Workload) Costs(p *Prices, g Guess) (direct, proxied float64) {
	g.readers = w.readers(g)
	t := w.totals(g)
	for i := range w {
		f := &w[i]
		alone, merged := p.direct(f, g, t), f.merged(g)
		passed := alone + p.Slowing*p.work(f) + p.passing(f, (1-f.inBlock(g)-merged)/max(1-merged, 1e-9))
		direct += f.Calls * alone
		proxied += f.Calls * (merged*p.merging(f, g, t) + (1-merged)*passed)
	}
	return direct / t.calls, proxied/t.calls + p.Login*t.homeless()
}

// Gain returns how many times today's highest rate a node would allow, at least and at most.
func (w Workload) Gain(p *Prices, clients int) (least, most float64) {
	least = math.Inf(1)
	for _, g := range []Guess{{}, {Planning: 1}, {Merging: 1}, {Merging: 1, Planning: 1}} {
		g.Clients = clients
		direct, proxied := w.Costs(p, g)
		least, most = min(least, direct/proxied), max(most, direct/proxied)
	}
	if most <= 1 { // fewer backends may do a little better, but that is any pooler's gain
		return least / marginBelow, min(most*marginAbove, 1)
	}
	return least / marginBelow, most * marginAbove
}
