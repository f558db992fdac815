package advise

import (
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

var insert = Facts{Writes: true, Calls: 1000, Micros: 20_000, Least: 8, Blocks: 6000, Records: 2000, Tokens: 15, Merges: all}

func TestDoubtNeverBecomesAPromise(t *testing.T) {
	const likely, open, none = "A gain is likely", "It may gain or lose", "There is no gain"
	seen := func(alone, inBlock float64) map[string]sightings {
		return map[string]sightings{"": {alone: alone, inBlock: inBlock}}
	}
	for name, c := range map[string]struct {
		write  statement
		report Report
		want   string
	}{
		"no BEGIN":               {statement{judged: true}, Report{countsBegins: true}, likely},
		"seen alone":             {statement{judged: true}, Report{seen: seen(1, 0)}, likely},
		"BEGINs are not counted": {statement{judged: true}, Report{}, open},
		"some BEGINs":            {statement{judged: true}, Report{countsBegins: true, begins: map[string]float64{"": 100}}, open},
		"seen both ways":         {statement{judged: true}, Report{countsBegins: true, seen: seen(1, 1)}, open},
		"with too few BEGINs":    {statement{judged: true}, Report{countsBegins: true, seen: seen(99, 1), begins: map[string]float64{"": 2}}, likely},
		"not judged":             {statement{}, Report{countsBegins: true}, open},
		"judged by another role": {statement{like: &statement{judged: true}}, Report{countsBegins: true}, likely},
		"beside an owner":        {statement{judged: true}, Report{seen: seen(1, 0), owning: map[[2]string]bool{{}: true}}, open},
		"in transactions":        {statement{judged: true}, Report{seen: seen(0, 1)}, none},
		"refused":                {statement{judged: true, causes: []*plan.Refusal{{}}}, Report{seen: seen(1, 0)}, none},
	} {
		c.write.Facts = insert
		c.report.statements = []*statement{&c.write}
		if got := c.report.verdict(); !strings.HasPrefix(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestEachCostLowersTheEstimate(t *testing.T) {
	with := func(f Facts, change func(*Facts)) Facts {
		change(&f)
		return f
	}
	passed := with(insert, func(f *Facts) { f.Merges = none })
	own := with(insert, func(f *Facts) { f.OwnStatement = true })
	tables, roles := slices.Repeat(Workload{insert}, 500), slices.Repeat(Workload{insert}, 500)
	for i := range roles {
		tables[i].Table, roles[i].Table, roles[i].Pool = i, i, i
	}
	for name, c := range map[string]struct{ better, worse Workload }{
		"a merged trigger":       {Workload{own}, Workload{with(own, func(f *Facts) { f.RunsCode = true })}},
		"a statement of its own": {Workload{insert}, Workload{own}},
		"no planning to save":    {Workload{with(insert, func(f *Facts) { f.Planned = all })}, Workload{insert}},
		"a read that is passed":  {Workload{with(insert, func(f *Facts) { f.Writes, f.Rides = false, true })}, Workload{with(passed, func(f *Facts) { f.Writes = false })}},
		"a passed function":      {Workload{passed}, Workload{with(passed, func(f *Facts) { f.RunsCode = true })}},
		"a local role":           {Workload{passed}, Workload{with(passed, func(f *Facts) { f.SetsLocal = true })}},
		"a SET":                  {Workload{passed}, Workload{with(passed, func(f *Facts) { f.LeavesState = true })}},
		"many tables":            {Workload{insert}, tables},
		"many roles":             {tables, roles},
	} {
		better, _ := c.better.Gain(&Measured, manyClients)
		if worse, _ := c.worse.Gain(&Measured, manyClients); worse >= better {
			t.Errorf("%s: %.2f is not below %.2f", name, worse, better)
		}
	}
}

func TestFewClientsGainLess(t *testing.T) {
	read := insert
	read.Writes, read.Rides = false, true
	for _, w := range []Workload{{insert}, {read}} {
		_, few := w.Gain(&Measured, 4)
		if many, _ := w.Gain(&Measured, manyClients); few >= many {
			t.Errorf("four clients gain up to %.1f, and hundreds at least %.1f", few, many)
		}
	}
}

func TestWaitsDoNotCountAsWork(t *testing.T) {
	slow, slower := insert, insert
	slow.Micros, slower.Micros = 1e7, 1e9
	if a, b := Measured.work(&slow), Measured.work(&slower); a != b || a > 1000 {
		t.Errorf("an insert's work is %.0f and %.0f µs", a, b)
	}
}
