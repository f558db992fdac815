package workers

import (
	"context"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/probe"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestAuditFindsEachKindOfDamage(t *testing.T) {
	pg := harness.Newest(t)
	db := pg.NewDatabase(t)
	c := Config{Mix: Draw(1), Probe: probe.Probe{URL: db.URL()}, Addrs: []string{pg.Addr}, Workers: 10, Tasks: 15, Duration: 2 * time.Second}
	workers, _, err := c.run(t.Context())
	harness.Must(t, err)
	conn := db.Pgx(t)
	for damage, want := range map[string]string{
		"SELECT":                                         "",
		"DELETE FROM history WHERE seq = 0":              lost,
		"DELETE FROM outcome WHERE run = 1":              lost,
		"UPDATE history SET id = DEFAULT WHERE seq = 0":  corrupted,
		"UPDATE history SET payload = '{}'":              corrupted,
		"UPDATE outcome SET last_event = 0":              corrupted,
		"UPDATE task SET runs = runs + 1 WHERE id = 0":   corrupted,
		"UPDATE task SET state = 'running' WHERE id = 0": corrupted,
		"INSERT INTO outcome TABLE outcome":              phantom,
		"INSERT INTO history (workflow_id, seq, event_type, payload) SELECT workflow_id, seq + 100, '', '{}' FROM history": phantom,
	} {
		_, err := conn.Exec(t.Context(), "BEGIN; "+damage)
		harness.Must(t, err)
		a, err := audit(t.Context(), conn, c.Mix, workers)
		harness.Must(t, err)
		if want == "" && !a.Clean() || want != "" && (len(a.counts) != 1 || a.counts[want] == 0) {
			t.Errorf("%s: got %v, want %q", damage, a, want)
		}
		_, err = conn.Exec(t.Context(), "ROLLBACK")
		harness.Must(t, err)
	}
}

func TestWorkerStopsAtAWrongAnswer(t *testing.T) {
	const trigger = "CREATE FUNCTION spoil() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.payload = 0; RETURN NEW; END'; " +
		"CREATE TRIGGER spoil BEFORE INSERT ON history FOR EACH ROW EXECUTE FUNCTION spoil()"
	for name, damage := range map[string]string{
		"a claim":        "UPDATE task SET runs = 7",
		"an ID":          "ALTER TABLE history ALTER id SET INCREMENT -1 RESTART 1000000",
		"a read":         trigger,
		"a repeated key": "ALTER TABLE history DROP CONSTRAINT history_workflow_id_seq_key",
		"a finish":       "CREATE RULE drop AS ON INSERT TO outcome DO INSTEAD NOTHING",
	} {
		t.Run(name, func(t *testing.T) {
			db, mix := harness.Newest(t).NewDatabase(t), Draw(1)
			harness.Must(t, create(t.Context(), db.URL(), 1))
			db.Exec(t, damage)
			w := newWorker(0, mix, mix.drivers[0])
			w.conn, w.till = db.Pgx(t), time.Now().Add(time.Minute)
			if w.work(context.WithoutCancel(t.Context()), 1, 1); w.failure == nil {
				t.Errorf("%d tasks went unnoticed", len(w.runs))
			}
		})
	}
}
