package fleet

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pgcarpool/internal/bench/audit"
	"pgcarpool/internal/bench/scenario"
	"pgcarpool/internal/bench/workload"
	"pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func newPlan(t *testing.T) Plan {
	p := Plan{
		Workload: workload.Defaults(), Timing: scenario.Timing{Duration: time.Second},
		Database: harness.Newest(t).NewDatabase(t).URL(), Machines: 3, Lead: 2 * time.Second, Patience: harness.Patience,
	}
	p.Workload.Clients, p.Workload.Bad, p.Load.Rate, p.StartAt = 7, 0.1, 300, time.Now().Unix()+6
	return p
}

func TestMachinesShareOneAudit(t *testing.T) {
	t.Parallel()
	p := newPlan(t)
	var machines errgroup.Group
	for machine := range p.Machines {
		machines.Go(func() error { return Load(t.Context(), p, machine) })
	}
	m, err := Report(t.Context(), p, Observer{Cores: 1})
	harness.Must(t, machines.Wait())
	harness.Must(t, err)
	if !m.Audit.Clean() || m.Audit.Stored == 0 || m.Audit.Stored != m.Audit.Acked || m.Clients != 7 {
		t.Error(m)
	}
}

func TestAMissingMachineFailsTheAudit(t *testing.T) {
	t.Parallel()
	p := newPlan(t)
	p.Patience = time.Second
	m, err := Report(t.Context(), p, Observer{Cores: 1})
	harness.Must(t, err)
	if m.Audit.Violations[audit.Unrecorded] != 7 {
		t.Error(m)
	}
}
