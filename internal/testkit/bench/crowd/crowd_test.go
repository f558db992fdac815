package crowd

import (
	"context"
	"os"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/audit"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// TestMain lets the test binary be its own child.
func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == Command {
		if Serve(context.Background(), os.Stdin, os.Stdout) != nil {
			os.Exit(1)
		}
		return
	}
	harness.Main(m)
}

func TestACrowdStaysUntilItIsDispersed(t *testing.T) {
	db := harness.Newest(t).NewDatabase(t)
	spec := workload.Defaults()
	spec.Clients = 5
	w, err := workload.New(spec)
	harness.Must(t, err)
	harness.Must(t, w.Create(t.Context(), db.URL()))
	c, err := Gather(t.Context(), spec, load.Config{URL: db.With("application_name", "crowd").URL()}, nil)
	harness.Must(t, err)

	var connected int
	harness.Must(t, db.Pgx(t).QueryRow(t.Context(), "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'crowd'").Scan(&connected))
	logs, err := c.Disperse()
	harness.Must(t, err)
	report, err := audit.Check(t.Context(), db.URL(), w, logs...)
	harness.Must(t, err)
	if connected != 5 || report.Acked != 5 || !report.Clean() {
		t.Errorf("%d were connected; audit %v", connected, report)
	}
}
