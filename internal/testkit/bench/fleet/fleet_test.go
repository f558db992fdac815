package fleet

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/audit"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/scenario"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func newPlan(t *testing.T, pg *harness.Postgres) Plan {
	p := Plan{
		Workload: workload.Defaults(), Timing: scenario.Timing{Duration: time.Second},
		Database: pg.NewDatabase(t).URL(), Machines: 3, Lead: 2 * time.Second, Patience: harness.Patience,
	}
	p.Workload.Clients, p.Workload.Bad, p.Load.Rate = 7, 0.1, 300
	return p
}

// schedule makes the plan's tables, and only then gives it a start time. It returns the rest of Report.
func schedule(t *testing.T, p *Plan) (report func() (*Result, error)) {
	w, err := workload.New(p.Workload)
	harness.Must(t, err)
	harness.Must(t, w.Create(t.Context(), p.Database))
	p.StartAt = time.Now().Unix() + 6
	return func() (*Result, error) { return p.observe(t.Context(), w, Observer{Cores: 1}) }
}

func TestMachinesShareOneAuditAndTimeTheirHops(t *testing.T) {
	t.Parallel()
	p := newPlan(t, harness.Newest(t))
	p.Workload.Form, p.Workload.Uniform, p.HopTime = workload.Drawn, false, time.Second
	var machines errgroup.Group
	for range 2 {
		port, err := localpg.FreePort()
		harness.Must(t, err)
		p.Echo = append(p.Echo, fmt.Sprint("127.0.0.1:", port))
	}
	report := schedule(t, &p)
	for node := range p.Echo {
		machines.Go(func() error { return Hop(t.Context(), p, node) })
	}
	for machine := range p.Machines {
		machines.Go(func() error { return Load(t.Context(), p, machine) })
	}
	m, err := report()
	harness.Must(t, machines.Wait())
	harness.Must(t, err)
	if !m.Audit.Clean() || m.Audit.Stored == 0 || m.Clients != 7 || m.ClientHop.Succeeded == 0 || m.DatabaseHop.Latency(50) == 0 {
		t.Error(m)
	}
}

func TestAMissingMachineFailsTheAudit(t *testing.T) {
	t.Parallel()
	p := newPlan(t, harness.Newest(t))
	p.Patience = time.Second
	m, err := schedule(t, &p)()
	harness.Must(t, err)
	if m.Audit.Violations[audit.Unrecorded] != 7 {
		t.Error(m)
	}
}

func TestRecordsAreCollectedAcrossARestart(t *testing.T) {
	t.Parallel()
	pg := harness.StartPostgres(t, localpg.Options{})
	p := newPlan(t, pg)
	p.Machines, p.StartAt = 1, time.Now().Unix()+6
	harness.Must(t, workload.Exec(t.Context(), p.Database, "CREATE SCHEMA carpoolbench", "CREATE TABLE "+p.records()+" (part text, machine int, record bytea)"))
	var group errgroup.Group
	var logs map[part][]*record.Log
	harness.Must(t, pg.Shutdown())
	group.Go(func() (err error) {
		logs, err = p.collect(t.Context())
		return err
	})
	harness.Must(t, pg.Restart(t.Context()))
	harness.Must(t, p.deliver(t.Context(), 0, map[part]*record.Log{mainLoad: {}}))
	if harness.Must(t, group.Wait()); len(logs[mainLoad]) != 1 {
		t.Errorf("collected %v", logs)
	}
}

func TestAReportOutlivesACrashOfTheDatabase(t *testing.T) {
	t.Parallel()
	pg := harness.StartPostgres(t, localpg.Options{})
	p := newPlan(t, pg)
	p.Machines, p.Timing.Duration = 1, 10*time.Second
	report := schedule(t, &p)
	var group errgroup.Group
	var m *Result
	group.Go(func() error { return Load(t.Context(), p, 0) })
	group.Go(func() (err error) {
		m, err = report()
		return err
	})
	harness.Eventually(t, "a stored row", func() bool {
		return workload.Exec(t.Context(), p.Database, "SELECT 1/count(*) FROM carpoolbench.history_0") == nil
	})
	harness.Must(t, pg.Crash())
	harness.Must(t, pg.Restart(t.Context()))
	harness.Must(t, group.Wait())
	if !m.Audit.Clean() || m.Audit.Uncertain == 0 {
		t.Error(m)
	}
}
