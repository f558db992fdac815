package scenario

import (
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/audit"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
)

func TestEveryNamedScenarioParses(t *testing.T) {
	for _, n := range Catalog() {
		chosen, err := Choose(n.Name, "")
		if err != nil || len(chosen) != 1 {
			t.Fatalf("%s names %d scenarios: %v", n.Name, len(chosen), err)
		}
		if _, err := Parse(chosen[0].Flags); err != nil {
			t.Errorf("%s: %v", n.Name, err)
		}
	}
}

func TestALaterFlagWins(t *testing.T) {
	chosen, err := Choose("fixed --rate 5 --ceiling --direct 3", "--direct 1,2 --rate 6 --bad 0.5 --duration 1m")
	if err != nil {
		t.Fatal(err)
	}
	o, err := Parse(chosen[0].Flags)
	if err != nil || o.Load.Rate != 5 || !o.Ceiling || len(o.Direct) != 1 || o.Workload.Bad != 0.5 || o.Timing.Duration != time.Minute {
		t.Errorf("got %+v, %v", o, err)
	}
}

func TestContradictionsAreRefused(t *testing.T) {
	for _, flags := range []string{
		"--duration 0s", "--server other", "--proxy a:1", "--pgbouncer a:1", "--database x --stall-every 2", "--bad 2", "--direct 0", "--nonsense",
	} {
		if _, err := Parse(flags); err == nil {
			t.Errorf("%q was accepted", flags)
		}
	}
}

func TestRatiosAreToEachOtherRate(t *testing.T) {
	at := func(target string, rate int64) *Measurement {
		s := record.SummarizeAll(nil, 0, time.Second, nil, nil)
		s.Succeeded = rate
		return &Measurement{Target: target, Summary: s}
	}
	r := Result{Proxies: []*Measurement{at("pgcarpool", 600)}, Others: []*Measurement{at("unmerged", 200), at("plain", 0)}, Audit: &audit.Report{}}
	r.Direct = at("direct", 400)
	if got, want := r.Ratios(), "600 p99=0.00 unmerged=3.00 plain=- direct=1.50 clean"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
