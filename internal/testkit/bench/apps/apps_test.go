package apps

import (
	"context"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// play has each of six clients send some requests, and audits the tables.
func play(t *testing.T, d *Database, kind, before, after string) error {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	app, err := Draw(kind, 1)
	harness.Must(t, err)
	harness.Must(t, d.reset(ctx, 6))
	harness.Must(t, workload.Exec(ctx, d.url(), before))
	clients, err := d.connect(ctx, Run{App: app, Addr: d.addr, Clients: 6})
	harness.Must(t, err)
	for _, c := range clients {
		for _, r := range slices.Repeat(app.requests, 4) {
			if err := r.run(c); err != nil {
				return err
			}
		}
	}
	harness.Must(t, workload.Exec(ctx, d.url(), after))
	return workload.WithConn(ctx, d.url(), func(conn *pgx.Conn) error { return audit(ctx, conn, clients) })
}

func TestEveryWrongAnswerIsNoticed(t *testing.T) {
	d, err := Create(t.Context(), harness.StartPostgres(t, localpg.Options{Settings: map[string]string{"fsync": "off"}}).Addr, localpg.Superuser, 100)
	harness.Must(t, err)
	for _, kind := range Kinds {
		harness.Must(t, play(t, d, kind, "", ""))
	}
	for _, c := range []struct{ kind, before, after, repair string }{
		{"simple", "UPDATE account SET name = name || '!'", "", "UPDATE account SET name = rtrim(name, '!')"},
		{"api", "UPDATE profile SET version = 1", "", ""},
		{"api", "", "DELETE FROM event WHERE seq = 1", ""},
		{"api", "", "UPDATE event SET seq = 2 WHERE seq = 1", ""},
		{"orm", "ALTER TABLE post DISABLE TRIGGER touch", "", "ALTER TABLE post ENABLE TRIGGER touch"},
		{"orm", "", "UPDATE post SET version = 0", ""},
		{"gateway", "CREATE POLICY leak ON document TO member USING (true)", "", "DROP POLICY leak ON document"},
		{"gateway", "CREATE POLICY leak ON document TO anon USING (true)", "", "DROP POLICY leak ON document"},
		{"gateway", "", "UPDATE remark SET tenant = tenant + 1", ""},
	} {
		if play(t, d, c.kind, c.before, c.after) == nil {
			t.Errorf("%s did not notice %s%s", c.kind, c.before, c.after)
		}
		harness.Must(t, workload.Exec(t.Context(), d.url(), c.repair))
	}
}
